# 403. When all links between the members become slow at once, settlement deposes its leader

- **State:** open
- **Found by:** an independent tester
- **How it showed:** The delay between all three members rose at once to 700 or 900 ms each way. Settlement made no block
  for 10 to 13 s, and at 900 ms some requests got `unavailable`. No promise broke. Before the fix of bug 380, the gap was
  under 2 s. With 550 ms it still is.
- **Cause:** From reading the code: the round trip that a follower reports is itself one delay old, and so was measured
  when only one direction was late. It is half of the leader's, which since the fix of bug 380 makes the leader step
  down. The election then runs over the same slow links.
- **Fix:** None was tried, for lack of time to test a change to elections. A leader could step down only once a follower
  has been better for a whole round trip or two. The fix of bug 380 stays: that bug lasted as long as its lag did,
  whereas this one ends with the election.
- **Test:** `TestSettlementKeepsItsLeaderWhenAllLinksBecomeSlowAtOnce` is expected to fail.
