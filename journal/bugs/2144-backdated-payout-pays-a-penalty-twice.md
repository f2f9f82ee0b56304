# 2144. A successor paid a penalty twice if its payout had waited for a chain that was down

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A user got 0.084 ether for a penalty of 0.042.
- **Cause:** The fix of 2085 dates a payout by its block. After a grace period a payout was due at once, so a restarted
  chain credited it in a block from before the promise.
- **Fix:** Settlement also sends the former time, and a chain keeps to that unless it has yet to come.
- **Cost:** A field in settlement's status. A payout can still be backdated while a chain's node or the members run
  release 4. The members alone are enough, since they send no former time. The operator may then pay its penalty twice.
- **Test:** `TestANodeThatCatchesUpCreditsNoPayoutBeforeItsTime` fails without the fix.
