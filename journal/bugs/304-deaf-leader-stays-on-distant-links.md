# 304. A leader that hears its followers seconds late keeps the lead, if they are over 120 ms from each other

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** All links between sequencers took 130 ms each way, and the leader's grew to 3 s. No request got a
  receipt.
- **Cause:** The fix of bug 288 made way only for a replica with a round trip of at most one election timeout.
- **Fix:** A leader that lags makes way for any replica whose round trip is at most half as long, up to the 1.1 s beyond
  which no leader can serve. The first fix stopped at 375 ms, because no election ended over longer links until bug 389
  was addressed. How long such an election takes is bug 401.
- **Cost:** A new field in a message. A leader with a round trip of over 450 ms may step down for an election that takes
  seconds.
- **Test:** `TestALeaderThatHearsItsFollowersTooLateIsReplacedOverDistantLinks`, which fails without the fix. The
  tester's script now passes.
