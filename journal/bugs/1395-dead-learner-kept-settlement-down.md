# 1395. A new member that died without a vote kept the restarted voters down

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Deleting its entry did not help, and `status` advised a recovery although nothing was lost.
- **Cause:** A unanimous election waited for the log's learners, whatever `network.toml` said.
- **Fix:** It waits for the voters and for the replicas in the file. A replica becomes a learner only once every running
  node has its entry, so a missing entry is the operator's decision.
- **Test:** `TestRestartedVotersWaitForADeadLearnerOnlyUntilItsEntryIsDeleted`
