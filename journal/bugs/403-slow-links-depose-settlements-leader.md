# 403. When all links between the members become slow at once, settlement deposes its leader

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The delay between all three members rose at once to 700 or 900 ms each way. Settlement made no block
  for 10 to 13 s, and at 900 ms some requests got `unavailable`. No promise broke. Before the fix of bug 380, the gap was
  under 2 s. With 550 ms it still is.
- **Cause:** From reading the code: the round trip that a follower reports is itself one delay old, and so was measured
  when only one direction was late. It is half of the leader's, which since the fix of bug 380 makes the leader step
  down. The election then runs over the same slow links.
- **Fix:** Settlement's leader steps down only once a follower has stayed better for 3 s. The reports are stale for about
  one delay, and a leader that hears nobody for 2 to 2.5 s steps down in any case. A first fix waited for 3 s less the
  leader's round trip, which was too short beyond a delay of 1 s, and caused bug 404. With delays of 700, 1,100 and
  1,800 ms, the testers' scripts now show no election, and blocks one round trip apart.
- **Cost:** A leader of settlement that really lags stays for 3 s longer.
- **Test:** `TestALeaderWithALongTimeoutStaysWhenAllLinksBecomeSlowAtOnce`, which fails without the fix. A first test, in
  the simulation, failed for another reason: the members' timeout there is 500 ms, so a sudden delay of 700 ms starts an
  election by itself.
