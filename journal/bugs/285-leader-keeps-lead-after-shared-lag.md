# 285. A leader whose links from the gateways lag keeps the lead, unless it was a follower when the lag began

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A lag of 6 s built up at the leader, or began everywhere and ended at the followers. Every request
  ended in `outcome_unknown`.
- **Cause:** The fix of bug 263 took every late acknowledgement at a leader for overload.
- **Fix:** Gateways send less when answers are slow, so overload does not keep a round trip above 4 s for long. After 5
  s of that, the link counts as lagging at a leader too. With a shorter round trip, requests can still be answered in
  time.
  Bug 305 showed that this was not enough, and changed it.
- **Cost:** Such a lag leaves requests unanswered for 5 s before the hand-over. A leader that overload does keep 4 s
  behind for 5 s hands over too.
- **Test:** `TestALeaderWhoseLinksFromTheGatewaysGrowSlowHandsOver`, which fails without the fix. The tester's script
  now passes, in both ways.
