# 2004. A successor landed one deposit twice

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The bond got 60 ether for 30, out of a user's stray ether.
- **Cause:** A chain that got its surety during `Reconcile` ran in both passes. The fix of 1887 caused it.
- **Fix:** The order of the chains is fixed first.
- **Cost:** None.
- **Test:** `TestADepositLandsOnceThoughItsChainGetsASuretyInTheRecovery` failed before the fix.
