# 4331. A second restart beside a hung disk stops all receipts for up to 50 s

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4061
- **How it showed:** The healthy follower restarted twice within 30 s, and the second time service waited for 35 to 51 s.
- **Cause:** The leader ended its term for intact voters at most every 30 s, even if that had worked.
- **Fix:** The bound holds for each process of a voter.
- **Cost:** none
- **Test:** `TestARestartBesideAReplicaThatCannotAcknowledgeDoesNotStopService` restarts three times.
