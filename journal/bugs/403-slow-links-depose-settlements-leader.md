# 403. When all links between the members become slow at once, settlement deposes its leader

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The delay between all three members rose at once to 700 or 900 ms each way. Settlement made no block
  for 10 to 13 s, and at 900 ms some requests got `unavailable`. No promise broke. Before the fix of bug 380, the gap was
  under 2 s. With 550 ms it still is.
- **Cause:** From reading the code: the round trip that a follower reports is itself one delay old, and so was measured
  when only one direction was late. It is half of the leader's, which since the fix of bug 380 makes the leader step
  down. The election then runs over the same slow links.
- **Fix:** Settlement's leader steps down only once a follower has stayed better for 3 s, which outlasts the stale reports.
  A first fix waited for 3 s less the leader's round trip, which was too short beyond a delay of 1 s, and caused bug 404.
  The testers' scripts now show no election in four episodes each at 700 and 1,100 ms. At 1,800 ms one of four still left
  15 s without a block. There is a second cause, which is older: no heartbeat is answered for two delays, and Raft's own
  check ends the term of a leader that has had no answer in one of its periods of 20 heartbeat intervals. We left that
  period alone, because it also bounds a hand-over, and the wait for a unanimous election.
- **Cost:** A leader of settlement that really lags stays for 3 s longer.
- **Test:** `TestALeaderWithALongTimeoutOutwaitsStaleReportsWhenAllLinksBecomeSlowAtOnce`, which fails without the fix.
  Its last case, in which stale reports at a delay of 1.5 s outlast the 3 s, is expected to fail.
  `TestALeaderWithALongTimeoutStaysUntilItsHeartbeatsAreAnsweredOverVerySlowLinks` is expected to fail.
- **Known issue:** If all links between the members of settlement become slow at once, by over 1 s each way, its leader
  may step down for nothing, and there are then no blocks or verdicts for 10 to 15 s.
