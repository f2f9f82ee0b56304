# 26. Overload refuses light clients, and slowly

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **In short:** Light clients wait as a steep flood begins, and on nodes that are short of cores.
- **Known issue:** In a steep flood's first half second, light clients wait 300 ms or more. On nodes that are short of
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
- **A later fix:** [The leader's grants](../grants.md) become short as soon as the load exceeds what has lately been served, and no longer only once
  refusals have begun. In the model a light client waits under 50 ms as a slight overload begins, where it waited 300.
- **Test:** `TestTheHeaviestClientLosesFirst`, `TestALightClientOvertakesAFloodInALine`, `TestALightClientDoesNotWaitBehindTheFramesThatHaveBeenSent` and
  `TestALightClientKeepsItsLatencyInSlightOverload`, whose first part failed before the grants.
- **Expected to fail:** `TestALightClientStaysQuickAsASteepFloodBegins`. The tail needs nodes that are short of cores, and `go test ./e2e -run OverloadFigures -measure -v` shows it.
- **What remains:** A steep flood's first half second, the tail on starved nodes, and floods of thousands of addresses.
