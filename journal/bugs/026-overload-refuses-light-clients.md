# 26. Overload refuses light clients, and slowly

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** At four to five times the load that a gateway could serve, up to 22% of a light client's requests
  were refused, after up to 4.2 s, against G16.
- **Cause:** The first second of a flood cannot be told from a burst, so it is accepted. Everybody then waited in one
  line behind it: in the recovery queue, which refuses after 2 s, and then for the leader.
- **Fix:** The recovery queue has two lanes. While an address or API key has at most 16 requests waiting, they go first,
  so in a gateway that is short of cores the heavy clients' requests become overdue and not the light ones'. If the
  leader is the bottleneck, the backlog is in the forwarder and in frames that have been sent. Those are numbered in the
  order of admission, and overtaking them was not attempted. The overload figures were not measured again.
- **Cost:** Two updates of a map for each request. A request that overtakes older ones gets their time limits, so in
  overload it can get `unavailable` or `outcome_unknown` up to 2 s sooner.
- **Test:** `TestALightClientDoesNotWaitBehindAFloodForRecovery`, which fails with one lane.
  `TestALightClientDoesNotWaitBehindAFloodForTheLeader` is expected to fail.
- **Known issue:** When a flood overloads the sequencers, light clients wait behind its first second, which can take
  seconds and end in a refusal.
