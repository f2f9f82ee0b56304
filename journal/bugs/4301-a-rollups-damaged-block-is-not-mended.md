# 4301. A rollup's block that is damaged in every copy is gone, although its bytes survive

- **State:** fixed
- **Found by:** reading the proof of [bug 1599](1599-what-no-disk-has-is-gone.md), which covers only the loss of the same bytes
- **How it showed:** In a test, with one flipped bit in each of three copies.
- **Cause:** A repair took only whole blocks. So even three copies with three different damaged log records gave nothing. A member also deleted,
  half a second after its start, any side log whose only block was damaged.
- **Fix:** If no peer has a block, the repair asks each for what is left of it, in the new transfer `block-remains`. Log records have other
  numbers on each disk, so the intact ones are matched by their prefixes. A damaged one is combined with its likely copies on the other disks, as the
  record's blocks are, and checked by its checksum. The whole is then checked by the block's hash. `backup` does the same, and `recover` does it in memory.
  A side log with damage stays until the floor has passed it.
  The first fix tried only the most similar record of each disk. An independent check then lost a block by one sector on each disk: among payments of one length, the
  right copy has just the bytes that this one lacks, and so is the least similar. The copies are now ranked by conflicts, and up to 512 choices are held against the checksum.
  That made `recover` take over 100 s for 18 damaged blocks, since it mended all neighbors for each block. It now skips the records that name one, and took 7 s.
- **Cost:** One more transfer from each peer for each hole that stays. A node of release 6 offers no remains.
- **Test:** `TestABlockIsMendedIfEachOfItsBytesIsOnSomeDisk`, `TestABlockThatIsDamagedAtOtherBytesInEveryCopyIsMended`,
  `TestABlockThatIsDamagedAtOtherBytesOnEveryDiskOutlivesTheChainsDisk`, `TestARecoveryMendsABlockThatIsDamagedAtOtherBytesOnEveryDisk`
- **Limit:** As for the record, some copy of a damaged log record must still have its header of 8 bytes, which has the checksum.
