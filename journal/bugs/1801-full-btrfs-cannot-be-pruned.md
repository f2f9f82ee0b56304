# 1801. A node could not start on a full btrfs, so it could not prune

- **State:** fixed
- **Found by:** an independent check, on real processes
- **How it showed:** Each start with a lower `retain_mib` ended with "no space left on device".
- **Cause:** The fix of bug 1304 writes unproven records again at the start, which takes room on a file system that copies on write.
- **Fix:** If there is no room, a log of blocks opens all the same. Its next `Sync` writes those records, and fails until it can.
- **Cost:** Until that `Sync`, such a node shows blocks that a power cut could take, if an earlier fsync has failed too. A Raft log
  may not do that, and still needs room to open.
- **Test:** `TestALogOpensOnAFullDiskThatCopiesOnWriteAndItsNextSyncCoversAllRecords`.
