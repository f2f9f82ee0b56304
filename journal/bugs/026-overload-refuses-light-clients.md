# 26. Overload refuses light clients, and slowly

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** At four to five times the load that a gateway could serve, up to 22% of a light client's requests
  were refused, after up to 4.2 s, against G16.
- **Cause:** The first second of a flood cannot be told from a burst, so it is accepted. Everybody then waited in one
  line behind it: in the recovery queue, which refuses after 2 s, and then for the leader.
- **Fix:** A gateway keeps only 80 ms of work at the leader, and clients take turns in the queue before it. Only those
  with more than their share of that queue are refused. In two runs at 2.6 and 5.3 times the sequencers' capacity, a light
  client was never refused, and its median was 92 and 93 ms. See [the journal](../standing-queue.md).
- **Cost:** In those floods 88% of the capacity was served, against 93% with a long queue at the leader.
- **Test:** `TestTheHeaviestClientLosesFirst` and `TestALightClientOvertakesAFloodInALine`.
  `TestALightClientDoesNotWaitBehindTheFramesThatHaveBeenSent` is expected to fail.
- **Known issue:** In a flood, light clients wait about 100 ms for the part of it that is at the leader. They are not told
  apart from a flood of thousands of addresses.
