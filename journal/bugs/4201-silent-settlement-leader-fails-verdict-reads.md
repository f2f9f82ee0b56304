# 4201. When settlement's leader fell silent, reads of verdicts were refused long before their 3 s

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At 200 reads a second, a quarter got `unavailable` in runs with pauses of that leader, many within 60 ms,
  against G28.
- **Cause:** Only 64 queries may wait 3 s for a proof. The others gave up one second after the last proof, which is less than an
  ordinary failover takes.
- **Fix:** The others now wait until a proof is overdue by those 3 s. Only then does settlement count as stopped.
- **Cost:** When settlement does stop, queries that need no proof can wait behind those for 3.5 s, and not 1 s. An oracle still
  waits out its long poll at a silent member, which takes up to 2.5 s.
- **Test:** `TestAnyNumberOfQueriesOutlastsAFailoverOfSettlement`. `TestFewQueriesWaitForAProofWhileSettlementIsDown` keeps its
  bound, and checks it 3 s later.
