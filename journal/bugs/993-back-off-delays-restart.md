# 993. Restarted replicas wait out a back-off although all are back

- **State:** fixed
- **Found by:** reading the code, after the schedule `outages` had missed G22
- **How it showed:** Replicas that start a few seconds apart could stay without a leader for seconds after the last had
  started.
- **Cause:** Only the best log can win a unanimous election. If its replica started early, its vain campaigns lengthened
  its wait to as much as four election timeouts, which is 4 s for a member.
- **Fix:** The back-off ends whenever a new set of all voters' incarnations is complete.
- **Cost:** none
- **Test:** `TestRestartedReplicasElectAsSoonAsTheLastIsBack`.
