# 442. Once the record is pruned, one bad bit on each member still ends settlement

- **State:** partly fixed
- **Found by:** an independent tester, who attacked the fix of bug 420
- **How it showed:** The members had pruned block 1. One bit flipped in each one's record, in three different blocks.
  All three stayed at block 0 for good, although every block was intact on two disks.
- **Cause:** The damage left each checkpoint ahead of its record, so no member had a state. Without one, a member could
  neither serve a block nor add one.
- **Fix:** If a member without a state asks one that has none either, it fetches just its damaged blocks, with their
  verdicts. It checks them by the hashes of its own blocks on both sides, adds the blocks that it has salvaged, and
  starts from its own checkpoint. The others then get their state from it. This also worked with two damaged disks and
  an empty one. What is left is that the missing blocks must lie before another member's own damage. With 4 KiB zeroed
  on each of the three, at different places of the same stretch of the record, they still stayed at block 0. To start
  from the salvaged blocks alone was not tried.
- **Cost:** A new transfer between members, `record-span`. Earlier versions do not offer it.
- **Test:** `TestPrunedRecordsWithDamageInDifferentBlocksGiveAWholeOne`, which calls the new repair. The tester's script
  fails without the fix, and passes with it. `TestPrunedRecordsThatLackTheSameOldBlockStillGiveAState` is expected to
  fail.
- **Known issue:** If every member's pruned record is damaged, and they lack the same block, settlement does not start,
  even if that block is old. A lost sector can cost a member the rest of one file. Restore from a backup.
