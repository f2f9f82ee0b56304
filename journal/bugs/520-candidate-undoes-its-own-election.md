# 520. With a long timeout, a candidate between regions undoes its own election

- **State:** fixed
- **Found by:** the simulation, when another change moved the moment of a test's failure
- **How it showed:** With an election timeout of 1 s and links of 110 ms, a failover took more than one term at 40 of
  100 moments of the leader's death. The test for that had passed by chance.
- **Cause:** A replica that voted for another waited two round trips before it campaigned. One that voted for itself
  campaigned again after 250 to 500 ms, before its votes could be back.
- **Fix:** It waits two round trips too.
- **Cost:** none
- **Test:** `TestAFailoverBetweenRegionsWithALongTimeoutTakesOneTerm`, which now tries ten moments.
