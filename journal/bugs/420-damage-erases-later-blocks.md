# 420. One bad bit makes a member or an oracle erase all its later blocks

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** An oracle kept more than the members. After one bit of its block 3 had flipped, a restart erased
  about 150 intact blocks that no other node had, with the verdicts of 3,000 promises. Its log did not mention damage.
  One bad bit on each of the three members, in different blocks, left settlement without a record for good.
- **Cause:** The record was cut at its first bad block, before any member was asked what it still had. A member's Raft
  log was cut likewise, and the record refers to that log's bytes.
- **Fix:** A first fix copied the blocks beyond the damage aside, but a record could still have no gap, so the node lost
  the blocks before it. Now damage is a hole, which fails only the reads that need it, and is filled from the members by
  hash. Blocks no longer refer into the Raft log. See [holes.md](../holes.md).
- **Cost:** An index file beside each segment, with 8 bytes for each block. Members write each block in full.
- **Test:** `TestANodeStillAnswersForBlocksBeforeDamageThatNoMemberHas`, `TestAHoleChangesNoAnswerButByRefusingIt` and
  `TestABadByteCostsAtMostOneRecord`.
