# 450. After a restore, a chain whose disk is incomplete never reopens

- **State:** partly fixed
- **Found by:** an independent tester, who attacked the fix of bug 422
- **How it showed:** A running chain was copied for a backup, its log 8 s before its checkpoint. After the runbook's
  restore with that copy, the chain stayed closed, and logged only `the disk is incomplete`.
- **Cause:** The runbook stopped only the member for a backup. A chain whose log ends before its checkpoint needs a
  rebuild, and so does not post its blocks again. But its checkpoint is beyond settlement's final block, so it takes
  every status for an old one, and does not rebuild either.
- **Fix:** The runbook says to stop a chain for its copy too, or to use a snapshot. The chain is unchanged, so a copy
  that was made otherwise, or a damaged disk, still has this effect. To let it fall back by itself to the state that its
  log alone gives was tried, and undone, because it lost final payments (bug 477). A chain cannot tell such a copy from a
  damaged disk, nor know whether an intact backup exists. So that step is the operator's, and the runbook has it. With a
  pruned log there is no such state: the only accounts on the disk include transactions that it lacks.
- **Cost:** none
- **Test:** `TestAChainWithAnIncompleteDiskGoesOnAfterSettlementHasGoneBack` is expected to fail.
- **Known issue:** After settlement is restored from a backup, a chain stays closed if its disk is damaged, or was
  copied while it ran, and has later final blocks than settlement. Give it an intact backup.
