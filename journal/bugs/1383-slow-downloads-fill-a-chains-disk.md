# 1383. Slow downloads of a chain's state filled its disk

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** One address kept 16 replaced checkpoints on the disk. On a small disk the chain stopped, and promises
  broke.
- **Cause:** A replaced checkpoint keeps its space while it has a reader, and only the memory of readers was bounded.
- **Fix:** At most two checkpoints have public downloads. A download of a third ends those of the oldest. A limit in time
  was rejected, since checkpoints come at any rate. Serving the held file to newcomers was rejected, since a stranger could
  keep it until its blocks are pruned.
- **Cost:** A download can break off once the chain has written two newer checkpoints, and others download both.
- **Test:** `TestSlowDownloadsKeepOnlyTheNewestCheckpointsOnTheDisk`.
