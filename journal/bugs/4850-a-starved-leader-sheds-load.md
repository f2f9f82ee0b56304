# 4850. Load is shed while a starved leader makes way

- **State:** partly fixed
- **Kind:** slow or stopped
- **Known issue:** A leader that is kept from running notices that only after 0.5 to 0.75 s. If its gateways have begun to refuse requests by then, they go on until their queues are short (G58).
- **Found by:** an independent check
- **How it showed:** The leader ran for 2 ms after each 30 or 50, at 30,000 requests a second. If the lead had moved within 10 s, the leader often stayed for all 3 s, and 41 to 49% of the load was refused.
- **Cause:** A sequencer that has made way offers up to 360 ms for a while, and the starved leader rated itself at under 200. Only a flaw outweighs that. But a stall was none, and in overload
  the allowance for queues was taken off a flaw too.
- **Fix:** An overloaded leader that stalls for 12 ms at a time is short of cores, unless its peer stalls for half as long. No allowance is taken off that flaw.
- **Cost:** On a host that stalls one replica after another, the lead may move more often in a flood.
- **Test:** `TestAReplicaThatIsKeptFromIdleCoresIsShortOfThem` and `TestAnOverloadedLeaderThatIsShortOfCoresMakesWayForAPeerWithAHandicap`, which fail without the fix.
  `TestNothingIsShedIfASlowLeaderNoticesLate` is expected to fail.
- **What remains:** The check's script ran twice on crowded cores. One run refused nothing, and the other 2 to 15% in four rounds of five. An excuse could end refusals that have begun, but a real flood's queue would then grow for 3 s.
