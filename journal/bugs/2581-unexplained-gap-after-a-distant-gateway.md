# 2581. One gap of 413 ms at full load has no known cause

- **State:** open
- **Found by:** a benchmark
- **Kind:** slow or stopped
- **Known issue:** Once, at 40,000 requests a second, receipts paused for 413 ms with no change of leader, and 542 requests got
  `unavailable`. A gateway's slow link had just healed (G41).
- **How it showed:** In the last second of one of [six runs](../quickest-leads.md#numbers). The host withheld under one core.
- **Cause:** Unknown; most likely the whole host stood still. At 4,000 a second, four faults of 410 ms were played once each. A pause of
  all sequencers, and one of all nodes, gave the same picture: no change of leader, and 79 `unavailable` between them. A gateway
  gives a request for the next block no allowance while it, or its leader, is known to stand still. A stall of the sequencers' disks
  refused nothing, and nor did a pause of the gateway. In six more runs at 40,000 a second, a gateway's slow link healed with no refusal.
  Since then, stalls of the shared disk [have been seen](../spells.md#what-the-spells-were) to cause such gaps, and each process logs the cause of a pause.
- **No test:** It has not shown again, and the run's logs were not kept.
