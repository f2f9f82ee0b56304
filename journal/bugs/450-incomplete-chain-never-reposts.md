# 450. After a restore, a chain whose disk is incomplete never reopens

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 422
- **How it showed:** A running chain was copied for a backup, its log 8 s before its checkpoint. After the runbook's
  restore with that copy, the chain stayed closed, and logged only `the disk is incomplete`.
- **Cause:** The runbook stopped only the member for a backup. A chain whose log ends before its checkpoint needs a
  rebuild, and so does not post its blocks again. But its checkpoint is beyond settlement's final block, so it takes
  every status for an old one, and does not rebuild either.
- **Fix:** Nothing is restored. `keelhaul backup` fetches a consistent copy from the members while the network runs.
  `keelhaul recover` joins the checkpoints and blocks of all of a chain's disks, executes them again, and writes a whole
  directory. See [successors](../successors.md).
- **Cost:** none
- **Test:** `TestFinalTransactionsAreUndoneOnlyWithConsentAndArePaidFor`, and
  `TestARolledBackNetworkStaysDownAndItsSuccessorsPayOldReceiptsOnce`, which goes on from a backup of a running network.
