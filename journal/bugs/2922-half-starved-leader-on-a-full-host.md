# 2922. A leader that is starved half of the time stays, if its machine has no idle core

- **State:** open
- **Found by:** a workload with the fault `starve`
- **Kind:** slow or stopped
- **Known issue:** If no sequencer has an idle core, a leader that is kept from running for half of the time or less keeps the lead (G58).
- **How it showed:** At 30,000 requests a second on a crowded machine, its p50 was 55 ms against 17. Nothing was refused.
- **Cause:** There, its own threads could cause such stalls, and any other leader's would too. The kernel's count of the time that
  threads wait for a core might tell the two apart, and was not tried.
- **Expected to fail:** `TestALeaderThatIsStarvedOnAFullMachineNoticesIt`. It gives the rule a full machine's readings.
