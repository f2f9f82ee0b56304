# 1010. A bound transfer to the deposit vault is paid as a split

- **State:** fixed
- **Found by:** an independent check, before any release had it
- **How it showed:** On a chain with a surety of 2 ether, a user sent eight bound transfers of nothing to the deposit vault.
  Two used up the cover, and six got a penalty of 0. The user reported those as splits, and got 6 ether for 0.81 in fees.
  Nothing failed, and nothing limited the gain.
- **Cause:** The book waives the penalty's floor for a deposit. The record takes a bound leg below that floor for a split.
- **Fix:** A bound leg always has the floor. `collateral deposit` binds nothing.
- **Test:** `TestOnlyAnUnboundDepositGetsAPenaltyBelowTheFloor`, which fails without the fix.
