# 2920. On very slow disks, one queued commit refuses all held requests

- **State:** fixed
- **Found by:** `TestDisksThatStayVerySlowServeAfterTheFirstCommits`, after a change had moved the cut-off
- **How it showed:** With writes of 1.6 s, the first requests were refused at one of ten moments of the slot.
- **Cause:** The entry that placed them anew had waited behind another write, and so took 3.2 s. The leader concluded that no margin was enough.
- **Fix:** Only an entry that was alone in flight shows that.
- **Cost:** On hopeless disks, the refusals come one commit later.
- **Test:** The same, which fails without the fix.
