# 26. Overload refuses light clients, and slowly

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **Known issue:** Until refusals begin, as in a flood's first second, light clients wait 300 ms or more. On nodes that are short of
  cores, some wait over 100 ms throughout. They are not told apart from a flood of thousands of addresses (G16).
- **How it showed:** At four to five times the load that a gateway could serve, up to 22% of a light client's requests
  were refused, after up to 4.2 s, against G16.
- **Cause:** The first second of a flood cannot be told from a burst, so it is accepted. Everybody then waited in one
  line behind it: in the recovery queue, which refuses after 2 s, and then for the leader.
- **Fix:** In a flood a gateway keeps only [30 ms of work](../budget.md) at the leader, and clients take turns in
  [the queue](../standing-queue.md) before it. Only those with more than their share of that queue are refused.
- **Cost:** That may cost a tenth of the capacity, or a fifth on starved nodes, but never more than half of what is refused. So it
  does not make overload last ([bug 1120](1120-budget-starves-a-gateway.md)). [one-rate-for-all-gateways.md](../one-rate-for-all-gateways.md) has how
  it came to hold in slight overload, and for as long as a flood lasts.
- **Test:** `TestTheHeaviestClientLosesFirst`, `TestALightClientOvertakesAFloodInALine` and
  `TestALightClientDoesNotWaitBehindTheFramesThatHaveBeenSent`. The first part of `TestALightClientKeepsItsLatencyInSlightOverload` is expected to fail.
- **What remains:** The wait until refusals begin, the tail on starved nodes, and floods of thousands of addresses.
