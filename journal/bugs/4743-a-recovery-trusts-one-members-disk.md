# 4743. A recovery takes one member's word for a checkpoint, and for how far the record went

- **State:** partly fixed
- **Kind:** attack
- **Known issue:** A hostile member's disk can give a recovery false last blocks, or a false ledger if no other disk's record reaches its checkpoint. If settlement had stalled in the lost blocks, its word for how far they went can end claims too soon (G34, G37).
- **No test:** What is left needs a hostile member that forges blocks, which no test has.
- **Found by:** the fix of [bug 4615](4615-one-members-word-for-the-cashbook.md), by reading
- **How it showed:** A member's checkpoint in which the bond had become its own balance gave a new group that ledger, although two honest disks were at hand.
- **Cause:** A merge begins at the highest checkpoint, and no hash covers a checkpoint.
- **Fix:** The merge judges up to 4,096 blocks again, from the nearest checkpoint of another disk, and stops if the states differ. The rest needs blocks that several members sign, and was not tried.
  To take a height only from two members was rejected: a chain keeps one member's latest word, and a second may be hours old, so the operator would pay for all receipts since.
  Instead, a member's height now counts only as far as the record can have come by the time of the newest chain block that is proven final. A lower height is as safe as
  an earlier word. That bound is too high by as long as settlement stalled between the record's end and that block.
- **Cost:** A recovery judges about 15 to 30 more blocks. Some claim windows stay open in a successor that an honest member's word would have closed.
- **Test:** `TestOneMembersFalseCheckpointGivesARecoveryNoLedger` and `TestOneMembersWordThatTheRecordWentFurtherClosesNoWindow` fail without the fix.
