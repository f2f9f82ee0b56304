# 420. One bad bit makes a member or an oracle erase all its later blocks

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** An oracle kept more than the members. After one bit of its block 3 had flipped, a restart erased
  about 150 intact blocks that no other node had, with the verdicts of 3,000 promises. Its log did not mention damage.
  One bad bit on each of the three members, in different blocks, left settlement without a record for good.
- **Cause:** The record was cut at its first bad block, before any member was asked what it still had. A member's Raft
  log was cut likewise, and the record refers to that log's bytes.
- **Fix:** The node first copies the blocks beyond the damage, as a chain does (bug 183), and logs a warning. It adds
  those that continue what it has fetched, so members with damage in different blocks repair each other (see bug 442
  for a pruned record). Once it has caught up, it sets aside those that it still lacks, and deletes the others.
  A damaged file that another log refers to is replaced by a copy of its start, instead of being cut. What is
  left is that the node does not answer from the blocks that it has set aside. Its record can have no gap, and the
  damaged block is gone. To serve several pieces of a record would be another design, and was not tried.
- **Cost:** A start on a damaged record copies up to `retain_mib`, and fails if there is no room for that. The search
  beyond damage has the bounds of bug 52, and on a member it may not get past a lost sector, so such damage can still
  cost the rest of one file.
- **Test:** `TestBlocksBeyondDamageThatNoMemberHasAreSetAside`, `TestTwoRecordsWithDamageInDifferentBlocksGiveAWholeOne`
  and `TestDamageInTheSourceLogLeavesTheLaterReferencedBytesAlone`, which fail without the fix, and
  `TestBlocksBeyondDamageAreDeletedOnceTheyAreBack` and `TestDamageInBytesThatABlockRefersToStopsNoStart`.
  The tester's script passes.
  `TestANodeStillAnswersForBlocksBeyondDamageThatNoMemberHas` is expected to fail.
- **Known issue:** If a member's or an oracle's record is damaged at a block that no member has any more, the node
  answers `pruned` for the blocks from there to the members' oldest. It keeps them under `set-aside`.
