# 109. A leader that is cut off from the gateways keeps the lead

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** No receipt was given until the operator ordered a hand-over.
- **Cause:** Nothing noticed that no gateway heard the leader.
- **Fix:** Gateways acknowledge heartbeats, and the replicas report how many gateways they reach. A leader hands over to
  a follower that has reached more for 150 ms (`sequencer/reach.go`). No leader hands over to a follower whose key is
  inactive or whose settlement status is stale, which is the hand-over of bug 33. For a link that lags, see bug 263.
- **Cost:** One small message for each heartbeat. The wire version is 7.
- **Test:** `TestALeaderThatIsCutOffFromTheGatewaysHandsOver` and
  `TestALeaderDoesNotHandOverToAFollowerWithAStaleSettlementStatus`, which fail without the fix. The tester's script now
  passes, with a gap of 0.41 s.
