# 1011. A deposed leader can hide a new promise from a look-up

- **State:** fixed
- **Found by:** an independent review, before any release had it
- **How it showed:** Only in a unit test. Just after a failover, `keelhaul_getTransactionStatus` could be null for a promise
  that was not in the record yet.
- **Cause:** A gateway searches up to the number in the leader's heartbeat. It also took that from a leader that had been
  paused or isolated, and had yet to step down.
- **Fix:** It ignores a leader while it hears one of a later epoch.
- **Test:** `TestADeposedLeaderHidesNoPromiseFromALookUp`, which fails without the fix.
