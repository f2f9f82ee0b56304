# 2154. A successor returns a balance that was paid out, if lost balances settled that payout

- **State:** open
- **Found by:** an independent tester
- **Kind:** loss
- **Known issue:** A successor can return a balance whose payout was settled by lost balances, at other users' cost
  (G51).
- **How it showed:** An owner on a removed chain with a surety had 6,748 ether where he owned 5,999. Other users bore that.
- **Cause:** Lost balances settle his advance although the chain still owes him that sum. Nothing is prepaid then, so
  the fix of 2147 takes nothing back.
- **Fix:** None was built. Leaving an advance open as far as a chain owes its account is left to try.
- **Test:** `TestALateBalanceRepaysAPayoutThatLostBalancesHaveSettled` is expected to fail.
