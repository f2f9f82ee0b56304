# 1316. An oracle that lost the oldest file of its record called those blocks pruned

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** An archive oracle was ready, answered `pruned` for block 1, and never asked the members, which had it.
- **Cause:** A log began with the first segment that it found. Nothing stored how far pruning had come.
- **Fix:** An empty file in the record's directory names the first block that was not pruned, and moves before any segment
  is dropped. A log that begins later has a hole, which is repaired as any other. The lost segment's index could have proved
  the loss too, but may be lost with it.
- **Cost:** A rename and an fsync of the directory for each pruning.
- **Test:** `TestTheLossOfTheOldestFilesIsAHoleAndPruningIsNot`.
