# 361. The runbook moves a chain without a pause, and without its disk

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** Quay was moved off a working host as the runbook said. Its older transactions then had no Ethereum
  receipts. Its open promises would also break, if the move took longer than their deadline.
- **Cause:** The steps were those for a lost machine, on which every node starts with an empty disk. But a chain has no
  replica, and only its own disk has its older transactions.
- **Fix:** The runbook has steps for a chain whose machine still runs: pause, stop, copy the disk, move, resume. `admin
  replace` says to copy a chain's disk.
- **Cost:** none
- **Test:** `TestTheRunbookMovesAChainPausedAndWithItsDisk`, which fails without the fix, checks the steps and their
  order. On real processes they kept the old receipts, but their `ssh` and `systemctl` commands have not been run.
