# 4509. The older models of overload hear a heartbeat every millisecond

- **State:** partly fixed
- **Kind:** weak test
- **Known issue:** The models of overload hold their bounds only for some phases of the leader's heartbeat. At others, light clients wait too long, or up to 249 calls are refused below the capacity (G16).
- **Found by:** [an independent check](../runs/review-of-the-tests-of-the-faster-path.md)
- **How it showed:** At the true pace of 25 ms, five of them missed their bounds, such as by 45 refusals of honest calls as a flood of the largest requests began.
- **Cause:** A probe began before the rate was known, and lasted a heartbeat too long. The queue that it had emptied then passed for a pause of the leader. And a standing queue passed for distance.
- **Fix:** Every model has the true pace, and its first heartbeat in its first step, as before. No bound has changed. [grants.md](../grants.md#at-the-true-pace) has the changes to the grants.
- **Cost:** The slack for starved gateways grows half as fast. That was not measured on real nodes.
- **Test:** The models in `internal/gateway/pipeline`, five of which fail without the fix. `TestASlowLeaderIsKeptBusyAtAnotherPhaseOfItsHeartbeat` is expected to fail.
- **What remains:** The bounds hold only for some phases of the heartbeat. With it 0, 7, 13 or 19 ms after each 25th, and one more in the first step, one or two
  models missed a bound each time. One refused 249 calls below the capacity, and the others waited too long. See [the review](../runs/review-of-the-later-fixes-of-release-7.md).
