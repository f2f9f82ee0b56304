# 1775. After going back to release 4 and forward again, pruned blocks count as lost

- **State:** open
- **Found by:** an independent check
- **How it showed:** Members and oracles report `missingBlocks`, and answer `unavailable` in place of `pruned`, until they
  next prune.
- **Cause:** Release 4 prunes the record without moving the mark that says where it begins.
- **Fix:** None yet. Release 4 would delete a mark that is named like an index, but the mark would then also go whenever
  index files are removed. That was not built. Deleting the record's `*.start` file before the second upgrade avoids the
  bug.
- **Test:** `TestWhatTheReleaseBeforeHasPrunedIsNoHole` is expected to fail
