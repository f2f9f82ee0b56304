# 403. When all links between the members become slow at once, settlement deposes its leader

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The delay between all three members rose at once to 700 or 900 ms each way. Settlement made no block
  for 10 to 13 s, and at 900 ms some requests got `unavailable`. No promise broke. Before the fix of bug 380, the gap was
  under 2 s. With 550 ms it still is.
- **Cause:** From reading the code: the round trip that a follower reports is itself one delay old, and so was measured
  when only one direction was late. It is half of the leader's, which since the fix of bug 380 makes the leader step
  down. The election then runs over the same slow links.
- **Fix:** The leader steps down only once a follower has stayed better for 3 s less the leader's round trip. By then the
  reports are new, if the delay is under a second. Beyond that the wait is too short, as a second tester showed, and no
  further fix has been tried. Nothing changes for the sequencers at their default timeout.
- **Cost:** A leader of settlement that really lags stays for up to 2 s longer, and so does a sequencer with a long
  timeout, which is bug 404.
- **Test:** `TestALeaderWithALongTimeoutStaysWhenAllLinksBecomeSlowAtOnce`, which fails without the fix. The tester's
  script now passes. A first test, in the simulation, failed for another reason: the members' timeout there is 500 ms,
  so a sudden delay of 700 ms starts an election by itself.
  `TestALeaderWithALongTimeoutStaysWhenAllLinksBecomeSlowerThanThat` is expected to fail.
