# 1775. After going back to release 4 and forward again, pruned blocks count as lost

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Members and oracles report `missingBlocks`, and answer `unavailable` in place of `pruned`, until they
  next prune.
- **Cause:** Release 4 prunes the record without moving the mark that says where it begins.
- **Fix:** The mark's name ends as an index's does. Release 4 removes such a file at its start, and the next upgrade writes a new one.
- **Cost:** Whoever removes all index files removes the mark too. An archive has a second one (bug 1800).
- **Test:** `TestWhatTheReleaseBeforeHasPrunedIsNoHole`.
