# 2921. After a silent leader at the peak, load is refused for seconds

- **State:** partly fixed
- **Found by:** a benchmark
- **Kind:** slow or stopped
- **In short:** Refusals can outlast a slow spell by up to 3 s.
- **Known issue:** Refusals can go on for up to 3 s after a slow spell, if the leader is then much farther away, and while a sequencer catches up on the same
  cores or link (G16, G41).
- **How it showed:** In [one run](../failover-at-full-load.md#at-the-peak), a quarter of 80,000 requests a second were refused for eight
  seconds after a gap of 310 ms. [An independent check](../runs/check-of-the-lead-and-overload.md) made it last: after 3 s of slow fsyncs,
  sequencers that were 20 ms away refused two thirds of 40,000 a second for the 15 s that they stayed so far.
- **Cause:** A gateway cuts its budget in the trouble, and takes the leader's rate of that moment for its capacity. If the round trip
  is then longer than before, the cut itself holds the rate there, so the refusals keep it in force. Only a small widening in every
  4 s could raise it. The first run left no trace of the budgets, so we did not show that it had this cause alone.
- **Fix:** [The leader grants](../grants.md) what each gateway may have under way, and measures the distance in every flood. That replaced a first fix, in which
  gateways tried wider cuts once a second. With that, refusals could still last for over 6 s in the model. Now they end within 2.8 s, and mostly within 1.6.
- **Cost:** See [bug 4103](4103-refusals-after-a-one-way-cut.md).
- **Test:** `TestRefusalsEndWithTheirCause` and `TestRefusalsDoNotOutlastASlowSpell`.
- **Expected to fail:** `TestRefusalsEndAtOnceIfADistantLeaderFollowsASlowSpell`. A catch-up's part needs the full load: play `workloads/failover.json` with `--rate 80000`.
