# 2921. After a silent leader at the peak, load is refused for seconds

- **State:** partly fixed
- **Found by:** a benchmark
- **Kind:** slow or stopped
- **Known issue:** Near the capacity, refusals can go on for some seconds after a failover or a slow spell: while a sequencer
  catches up on the same cores (G16, G41).
- **How it showed:** In [one run](../failover-at-full-load.md#at-the-peak), a quarter of 80,000 requests a second were refused for eight
  seconds after a gap of 310 ms. [An independent check](../runs/check-of-the-lead-and-overload.md) made it last: after 3 s of slow fsyncs,
  sequencers that were 20 ms away refused two thirds of 40,000 a second for the 15 s that they stayed so far.
- **Cause:** A gateway cuts its budget in the trouble, and takes the leader's rate of that moment for its capacity. If the round trip
  is then longer than before, the cut itself holds the rate there, so the refusals keep it in force. Only a small widening in every
  4 s could raise it. The first run left no trace of the budgets, so we did not show that it had this cause alone.
- **Fix:** While the leader does less than it did before the cut, the gateways try half as much again once a second. They go on for
  as long as that raises its rate. The fix of [bug 3182](3182-cut-starves-a-leader-that-has-just-become-distant.md) ends the refusals within
  two seconds in the model, also if a receipt then takes 160 ms.
- **Cost:** In a flood behind a leader that stays slower than it was, a light client's longest wait can be twice as long, for some seconds.
- **Test:** `TestRefusalsEndWithTheirCause`, which fails without the fix.
- **No test:** What is left needs the full load. Play `workloads/failover.json` with `--rate 80000`.
