# 4743. A recovery takes one member's word for a checkpoint, and for how far the record went

- **State:** partly fixed
- **Kind:** loss
- **In short:** A hostile member's disk can give a recovery false last blocks, and with them a false ledger, which the plan only names.
- **Known issue:** A hostile member's disk can give a recovery false last blocks, and a false ledger after them if no other disk's record reaches its checkpoint. The plan only names the balances and collateral that no two members have signed. If settlement had stalled in the lost blocks, its word for how far they went can end claims too soon (G34, G37).
- **Found by:** the fix of [bug 4615](4615-one-members-word-for-the-cashbook.md), by reading
- **How it showed:** A member's checkpoint in which the bond had become its own balance gave a new group that ledger, although two honest disks were at hand.
- **Cause:** A merge begins at the highest checkpoint, and no hash covers a checkpoint.
- **Fix:** The merge judges up to 4,096 blocks again, from the checkpoint of each other disk, and stops if the states differ. Under release 7, the merged cashbook must also
  equal the pages that several members have signed, if it ends with the same page. If it ends later, the plan names the changes since.
  To refuse those would stop each honest recovery whose only disk of a member is ahead of the chains' pages. To refuse blocks that the other members' logs and anchors
  contradict was weighed: nobody signs those, so the hostile disk can bring its own, under any name. The rest needs blocks that several members sign, and was not tried.
  To take a height only from two members was rejected: a chain keeps one member's latest word, and a second may be hours old, so the operator would pay for all receipts since.
  Instead, a member's height now counts only as far as the record can have come by the time of the newest chain block that is proven final. A lower height is as safe as
  an earlier word. That bound is too high by as long as settlement stalled between the record's end and that block.
- **Cost:** A recovery judges about 15 to 30 more blocks for each disk, and up to 4,096 for a recent backup. Some claim windows stay open in a successor that an honest member's word would have closed.
- **Test:** `TestOneMembersFalseCheckpointGivesARecoveryNoLedger` and `TestOneMembersWordThatTheRecordWentFurtherClosesNoWindow` fail without the fix, as do
  `TestTheOnlyRecordCannotContradictTheSignedPages` and `TestAFalseCheckpointCannotSecondItself`. A step of `TestAPlanNamesWhatOnlyOneMemberVouchesFor` is expected to fail.
