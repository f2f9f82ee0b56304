# 1862. A moved node stays out for as long as its old process exists

- **State:** fixed
- **Found by:** a check of the fix of bug 1507 on real processes
- **How it showed:** A sequencer, and then a member, started at a new address while its old process was paused. After 20
  s it was still not ready.
- **Cause:** A link looked for a new address only when its connection broke.
- **Fix:** A link turns to the new address as soon as the node answers there.
- **Cost:** A check each second for each link.
- **Test:** `TestALinkDialsAMovedNodeAlthoughItsOldProcessRuns`, which fails without the fix.
