# 421. The runbook has the operator empty the members' disks that hold the lost blocks

- **State:** fixed
- **Found by:** two independent testers
- **How it showed:** Settlement had gone back to a backup, and two newer disks were put back, as the runbook said. No
  member led. For that line of the log, the runbook said to empty the disks that had been put back. 299 final payments
  then had no verdict.
- **Cause:** One paragraph was written for a history that is to stay lost, and another for one that is to come back. The
  log's line is the same for both. The runbook also asked for a majority of the newer disks, where one is enough.
- **Fix:** The runbook lists the symptoms together, and decides by whether the network has served since. If it has not,
  the newer disks are put back, and the other members get empty ones.
- **Cost:** none
- **Test:** None in the repository, since only the text has changed. The tester's script passes with the new steps, also
  with a single newer disk.
