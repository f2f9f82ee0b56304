# 2581. One gap of 413 ms at full load has no known cause

- **State:** open
- **Found by:** a benchmark
- **Kind:** slow or stopped
- **Known issue:** Once, at 40,000 requests a second, receipts paused for 413 ms with no change of leader, and 542 requests got
  `unavailable`. A gateway's slow link had just healed (G41).
- **How it showed:** In the last second of one of [six runs](../quickest-leads.md#numbers). The host withheld under one core.
- **Cause:** Unknown. A stall of the shared disk would explain it, and so would one of the gateway that had all clients then.
- **No test:** It has not shown again, and the run's logs were not kept.
