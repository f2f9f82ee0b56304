# 442. Once the record is pruned, one bad bit on each member still ends settlement

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 420
- **How it showed:** The members had pruned block 1. One bit flipped in each one's record, in three different blocks.
  All three stayed at block 0 for good, although every block was intact on two disks.
- **Cause:** The damage left each checkpoint ahead of its record, so no member had a state. Without one, a member could
  neither serve a block nor add one.
- **Fix:** If a member without a state asks one that has none either, it fetches just its damaged blocks, with their
  verdicts. It checks them by the hashes of its own blocks on both sides, adds the blocks that it has salvaged, and
  starts from its own checkpoint. The others then get their state from it. A block that is intact on no disk is lost, as
  in bug 420.
- **Cost:** A new transfer between members, `record-span`. Earlier versions do not offer it.
- **Test:** `TestPrunedRecordsWithDamageInDifferentBlocksGiveAWholeOne`, which calls the new repair. The tester's script
  fails without the fix, and passes with it.
