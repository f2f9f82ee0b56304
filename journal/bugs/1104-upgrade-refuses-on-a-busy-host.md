# 1104. On a busy host, the rolling upgrade refused a few requests

- **State:** fixed
- **Found by:** `TestTheReleaseBeforeIsUpgradedWithNoStop`, at 33d36b05
- **How it showed:** Five requests got `chain_lagging`, beside 2,667 receipts.
  [An independent check](../runs/check-of-sharing-and-crowds.md#upgrades) saw 36 refusals.
- **Cause:** We restarted all nodes in turn, on two cores that others used too, and logged each change of a chain's slot.
  - The leader dated a follower's report from when it read it. After a stall of under 100 ms, a stopped chain thus seemed to have
    answered since. One heartbeat then ended the hold, and the gateways sent all that they held. One restart had 30 refusals.
  - After a pause of its own, the leader gave the chains 25 ms to answer, and then counted that pause as their delay.
  - By reading: a chain left 150 ms after its decision, even if the leader had sent no Ping meanwhile, and so did not know.
- **Fix:** Only the chain's own answer ends a hold. After a pause, the leader proposes no entry that would close an open chain as
  lagging, for up to `lag_limit`. A chain's 150 ms begin when it has told the leader, for which it waits up to a second.
  Side by side for 120 s, the old build refused 63 requests as `chain_lagging` in 41 restarts, and ended a hold wrongly four times.
  The new one refused 6 in 45 restarts, and ended none. Those 6 followed stalls of 200 to 600 ms, in no restart of their chain.
  So the test can still fail on a host that is that busy (G30). It passed three of four runs at a load of 100 to 270 on 32 cores.
  The other refused 10 requests, which were not traced. Some of its nodes run the release before, without these fixes.
- **Cost:** A chain that falls silent during a leader's pause delays the other chains' requests once, by up to 300 ms. If a
  restarted chain reaches only the followers, its requests are held for the whole 3.5 s.
- **Test:** `TestALateReportEndsNoHoldForARestartingChain`, `TestALeaderBlamesNoChainForItsOwnPause` and
  `TestANodeLeavesOnlyOnceItHasToldTheLeader`.
