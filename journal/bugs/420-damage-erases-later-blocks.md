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
  A damaged file that another log refers to is replaced by a copy of its start, instead of being cut. If no member has
  the damaged block, and the salvaged blocks reach into a member's record, the node's record starts anew with them. It
  first checks that the member has the last of them too. What is left is that a record can have no gap, and the damaged
  block is gone. So the node no longer answers for the blocks before it, nor for salvaged ones that end before the
  members' oldest. A node that was away loses its old blocks in the same way (bug 272).
- **Cost:** A start on a damaged record copies up to `retain_mib`, and fails if there is no room for that. The search
  beyond damage has the bounds of bug 52, and on a member it may not get past a lost sector, so such damage can still
  cost the rest of one file. To start anew copies the salvaged blocks once more before the node is ready.
- **Test:** `TestBlocksBeyondDamageThatNoMemberHasAreSetAside`, `TestTwoRecordsWithDamageInDifferentBlocksGiveAWholeOne`
  and `TestDamageInTheSourceLogLeavesTheLaterReferencedBytesAlone`, which fail without the fix, and
  `TestBlocksBeyondDamageAreDeletedOnceTheyAreBack` and `TestDamageInBytesThatABlockRefersToStopsNoStart`. The tester's
  script passes. `TestANodeStillAnswersForBlocksBeyondDamageThatNoMemberHas` fails without the new start.
  `TestANodeStillAnswersForBlocksBeforeDamageThatNoMemberHas` is expected to fail. On real processes, an oracle with a
  bad bit in block 11 answered from block 12 on, while the members started at 441.
- **Known issue:** If a member's or an oracle's record is damaged at a block that no member has any more, the node
  answers `pruned` for that block and all earlier ones. So it does for the later ones, if they end before the members'
  oldest. It keeps those later ones under `set-aside`.
