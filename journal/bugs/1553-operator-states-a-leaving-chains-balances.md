# 1553. The operator states a leaving chain's balances, and users cannot leave by themselves

- **State:** open
- **Found by:** an independent check, by reading
- **Kind:** attack
- **Known issue:** The operator states a leaving chain's balances, and users cannot take ether off a chain themselves
  (G51).
- **How it showed:** The record checks only the sum of the balances, and a chain closes without notice. That is also the
  rest of 1560.
- **Cause:** The record holds no chain's accounts.
- **Fix:** None. Users' own exits are a new feature, and a period of notice is of little use without them. The command stops
  before it loses ether or contracts, and the members keep the blocks, from which the list can be checked afterwards; see
  bug 1502. Nothing was tried in code: the record has neither a simulated chain's transactions nor a root of its accounts,
  so a rule has nothing to check the list against until those exits bring one.
- **Test:** `TestTheOperatorCannotStateALeavingChainsEtherAsItsOwn` is expected to fail.
