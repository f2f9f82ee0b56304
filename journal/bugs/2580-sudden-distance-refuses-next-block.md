# 2580. A link that suddenly gets longer refuses a few requests for the next block

- **State:** fixed
- **Found by:** a workload with the fault `distance`
- **How it showed:** At 2,000 requests a second, 1 of 12 such faults refused 4 requests, about 400 ms after it began.
- **Cause:** The book found that their blocks had closed on their way. A request has 1 s for that way, counted from the cut-off that its
  gateway last heard of. In the simulation, 80 ms of distance moved the cut-off from 322 to 1,133 ms within 300 ms: six round trips of a
  failover, the jitter of the sudden silence, and the commit margin. That leaves under 200 ms, and the way alone then takes 160. At 2,000 a second, one request also got `unavailable` as a leader with fsyncs of 50 ms made way.
- **Fix:** The cut-off no longer follows the time of a failover. We had believed that it must, but since
  [the one rule for sealing](../one-rule-for-sealing.md) a chain waits for a failover, and no promise breaks.
- **Cost:** A failover between distant sequencers delays the seals that fall into it.
- **Test:** `TestASuddenDistanceMovesTheCutOffOnlyByWhatACommitNeeds`.
