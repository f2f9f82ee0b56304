# 5157. A recovery mended no settlement block

- **State:** fixed
- **Found by:** an independent check of the fix of [bug 4670](4670-many-sectors-that-each-survive-once.md)
- **How it showed:** One sector of a settlement block was garbled in each copy, a different one in each. `recover` demanded a successor, and dropped the later blocks (G23). The ether stayed right.
- **Cause:** It took a block only from a store that had it intact. Only running members mended the record.
- **Fix:** It mends the block from the stores of members, oracles and backups, by the code that members use, and takes it only if a store, a checkpoint, an anchor or the mended next block has its hash. A second check found that the first fix lacked the last of these.
  Archive files and Raft logs give no remains; bug 4670 lists that.
- **Cost:** None.
- **Test:** `TestASettlementBlockThatIsDamagedAtOtherBytesOnEachDiskIsMended` fails without the fix. The check's script holds with it.
