# 4246. A new group that is given an old backup says `lost` of blocks that were pruned

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** So it did between the backup's end and the first retained block.
- **Cause:** Every surviving block was written, also those before a gap that all nodes had pruned.
- **Fix:** An older copy's blocks are written only as far as they join the later ones, or are an archive's. The same holds for the record.
- **Cost:** None.
- **Test:** `TestAnOldCopyTurnsNoPrunedBlockIntoALostOne`.
