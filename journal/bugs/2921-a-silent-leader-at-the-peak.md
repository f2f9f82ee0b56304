# 2921. After a silent leader at the peak, load is refused for seconds

- **State:** open
- **Found by:** a benchmark
- **Kind:** slow or stopped
- **Known issue:** At 80,000 requests a second on one machine, a leader that fell silent left a gap of 310 ms, and about a quarter of the
  requests were then refused as `overloaded` for eight seconds (G41).
- **How it showed:** In [one run](../failover-at-full-load.md#at-the-peak). A leader that was killed in the same run cost nothing of the kind.
- **Cause:** Unknown. The gap fits an election timeout that earlier pauses had lengthened. The network then served less than it had before the fault.
- **No test:** It needs the full load. Play `workloads/failover.json` with `--rate 80000`.
