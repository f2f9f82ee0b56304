# 450. After a restore, a chain whose disk is incomplete never reopens

- **State:** partly fixed
- **Found by:** an independent tester, who attacked the fix of bug 422
- **How it showed:** A running chain was copied for a backup, its log 8 s before its checkpoint. After the runbook's
  restore with that copy, the chain stayed closed, and logged only `the disk is incomplete`.
- **Cause:** The runbook stopped only the member for a backup. A chain whose log ends before its checkpoint needs a
  rebuild, and so does not post its blocks again. But its checkpoint is beyond settlement's final block, so it takes
  every status for an old one, and does not rebuild either.
- **Fix:** The runbook says to stop a chain for its copy too, or to use a snapshot. Once settlement has proved that it
  has gone back, the chain now drops such a checkpoint, computes its state from the log alone, and posts those blocks.
  It keeps the checkpoint's highest sequence number. That needs a log from the genesis. With a pruned one, the only
  accounts on the disk include transactions that it lacks, so no earlier state can be computed. A chain with blocks
  beyond damage stays closed on purpose: to go on would give up final payments that an intact backup may have. In both
  cases the chain now says what it needs.
- **Cost:** The payments between the log's end and the checkpoint are lost, as with any backup of that age.
- **Test:** `TestAChainWithAnIncompleteDiskGoesOnAfterSettlementHasGoneBack`, which fails without the fix, and
  `TestAChainDoesNotGiveUpItsBlocksBeyondDamageAfterSettlementHasGoneBack`.
  `TestAChainWithAnIncompleteAndPrunedDiskGoesOnAfterSettlementHasGoneBack` is expected to fail. On real processes the
  chain reopened, with the payments of its log.
- **Known issue:** After settlement is restored from a backup, a chain stays closed if its disk is damaged, or was
  copied while it ran and has been pruned or rebuilt, and has later final blocks than settlement. Give it an intact
  backup.
