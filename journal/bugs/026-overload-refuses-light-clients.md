# 26. Overload refuses light clients, and slowly

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **Known issue:** In slight overload, as a flood begins, and for 0.7 s in every 30, light clients wait 300 ms or more.
  They are not told apart from a flood of thousands of addresses (G16).
- **How it showed:** At four to five times the load that a gateway could serve, up to 22% of a light client's requests
  were refused, after up to 4.2 s, against G16.
- **Cause:** The first second of a flood cannot be told from a burst, so it is accepted. Everybody then waited in one
  line behind it: in the recovery queue, which refuses after 2 s, and then for the leader.
- **Fix:** In a flood a gateway keeps only [30 ms of work](../budget.md) at the leader, and clients take turns in
  [the queue](../standing-queue.md) before it. Only those with more than their share of that queue are refused.
- **Cost:** That may cost a tenth of the capacity. So it is not done in slight overload, which it would make last
  ([bug 1120](1120-budget-starves-a-gateway.md)).
- **Test:** `TestTheHeaviestClientLosesFirst`, `TestALightClientOvertakesAFloodInALine` and
  `TestALightClientDoesNotWaitBehindTheFramesThatHaveBeenSent`. `TestALightClientKeepsItsLatencyInSlightOverload` is expected to fail.
- **What remains:** In slight overload, and as a flood begins, light clients wait 300 ms or more. They are not told
  apart from a flood of thousands of addresses.
