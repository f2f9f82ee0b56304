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
  an empty one. If 100 attempts in a row reach the other members, and no member's record grows (bug 478), the member
  sets aside the blocks before its damage, and starts from the salvaged ones and their checkpoint. So it does with
  a record that is not pruned, which the same damaged block on every member also stopped for good. What is left is a
  block that every member lacks, and that the checkpoint needs: one of its look-back, or a later one. The rules read
  those blocks, so a verdict without one of them could be wrong.
- **Cost:** A new transfer between members, `record-span`. Earlier versions do not offer it. A start from the salvaged
  blocks comes after 20 s or more, and the members then answer `pruned` for the blocks up to the damage.
- **Test:** `TestPrunedRecordsWithDamageInDifferentBlocksGiveAWholeOne`, which calls the new repair. The tester's script
  fails without the fix, and passes with it. `TestPrunedRecordsThatLackTheSameOldBlockStillGiveAState` calls the new
  start. `TestPrunedRecordsThatLackTheSameRecentBlockStillGiveAState` is expected to fail. On real processes, three
  members with the same damaged old block were ready after 21 s, whether pruned or not.
- **Known issue:** If every member's record is damaged in one of its last 420 blocks or so, and no member has
  that block before its own damage, settlement does not start. A lost sector can cost a member the rest of one file.
  Restore from a backup.
