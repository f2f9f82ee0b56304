# 403. When all links between the members become slow at once, settlement deposes its leader

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The delay between all three members rose at once to 700 or 900 ms each way. Settlement made no block
  for 10 to 13 s, and at 900 ms some requests got `unavailable`. No promise broke. Before the fix of bug 380, the gap was
  under 2 s. With 550 ms it still is.
- **Cause:** From reading the code: the round trip that a follower reports is itself one delay old, and so was measured
  when only one direction was late. It is half of the leader's, which since the fix of bug 380 makes the leader step
  down. The election then runs over the same slow links.
- **Fix:** A leader makes way only if the follower finds itself better too, by its own newer measurement. Raft's own
  check of the quorum, which was a second cause, no longer runs. See [one-judge.md](../one-judge.md).
- **Cost:** none
- **Test:** `TestALeaderStaysWhenAllLinksBecomeSlowAtOnce` and
  `TestSettlementsLeaderMakesWayOnlyForOneThatIsClearlyQuicker`.
