# 26. Overload refuses light clients, and slowly

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** At four to five times the load that a gateway could serve, up to 22% of a light client's requests
  were refused, after up to 4.2 s, against G16.
- **Cause:** The first second of a flood cannot be told from a burst, so it is accepted. Everybody then waited in one
  line behind it: in the recovery queue, which refuses after 2 s, and then for the leader.
- **Fix:** The recovery queue has two lanes. While an address or API key has at most 16 requests waiting, they go first,
  so in a gateway that is short of cores the heavy clients' requests become overdue and not the light ones'. If the
  leader is the bottleneck, the backlog used to move on into the forwarder, where requests are numbered and none can
  overtake. Now the heavy lane is held while the leader answers and a full frame waits for the send window. A client
  with over 128 units unanswered then counts as heavy too. So the flood gets `overloaded` after 2 s, and a light client
  waits only for the frames that have been sent: up to 32, and fewer once they take over 1.5 s. Overtaking those would
  need the leader to reorder a session, which the order of a client's requests (G12) relies on it not to do. A smaller
  window would starve a distant leader or a slow disk. The overload figures were not measured again.
- **Cost:** Two updates of a map for each request. A request that overtakes older ones gets their time limits, so in
  overload it can get `unavailable` or `outcome_unknown` up to 2 s sooner. While the leader is behind, as after a
  failover at full load, a heavy client's new request is refused after waiting 2 s, instead of 3 s.
- **Test:** `TestALightClientDoesNotWaitBehindAFloodForRecovery` fails with one lane. In
  `TestALightClientDoesNotWaitBehindAFloodForTheLeader` the light client got `unavailable` after 3 s without the
  holding, and is now served within 250 ms. `TestALightClientDoesNotWaitBehindTheFramesThatHaveBeenSent` is expected to
  fail.
- **Known issue:** When a flood overloads the sequencers, light clients still wait for the part of it that has been sent
  to the leader, and for a flood from so many addresses that each looks light.
