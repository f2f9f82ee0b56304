# 51. Replacing disks one at a time erases up to a week of the record

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After each member and oracle had got a new disk, none held more than the last 390 blocks.
- **Cause:** A member that no longer had the requested block sent only the look-back. A node also gave up its own blocks
  on the word of one source, and when only its checkpoint was damaged.
- **Fix:** A member sends all that it holds, or all after a block that it has found damaged. Before a node takes a
  checkpoint, it asks the other members, and turns to one whose record starts earlier. It keeps its own blocks if the
  stream continues them, also when its checkpoint is lost, and keeps what a broken stream has brought. It drops them
  only if they end before the oldest block of every member that answers.
- **Cost:** A new disk fetches up to `retain_mib` before it answers. In the record stream, `rebuild` may now be earlier
  than the look-back.
- **Test:** `TestANewDiskGetsAllThatItsSourceHolds`, `TestOwnBlocksAreNotGivenUpWhileAnotherSourceContinuesThem`,
  `TestBlocksOutliveTheirCheckpoint` and `TestASourceWithADamagedOldBlockStillOffersTheLaterOnes`, which fail without
  the fix. The tester's script now passes.
