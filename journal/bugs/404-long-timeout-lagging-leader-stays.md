# 404. With an election timeout of 1 s, a leader that lags holds requests up for over 3 s

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `election = "1s"`, the sequencers' leader heard the others 1.5 s late. The gap between receipts
  was 3.2 s, and had been 1.6 s before the fix of bug 403. With a lag of 1.1 s, that leader served nobody for up to the
  whole 10 s of the fault, before that fix too.
- **Cause:** That fix lets a leader wait for up to three timeouts, which suits settlement. At a timeout of 1 s, it is all
  the time that a failover of the sequencers has. And the round trip at which a leader lags was never below the timeout.
- **Fix:** Each role states that round trip and the wait as times, which follow from its own work and not from the
  timeout. For the sequencers they are 450 ms and 600 ms. A leader whose round trip is over twice that wait does not
  wait. A wait of 300 ms was too short: a delay of 350 ms on all links then cost an election and 8.2 s, instead of 2.1 s.
  With a timeout of over half a second, followers exchange their status in every heartbeat interval, so that they
  measure their round trip finely enough. The tester's script now passes, at lags of 1.1 and 1.5 s. With a timeout of
  over about 1 s, a leader can still take over 3 s to notice a sudden lag, as it can a cut link.
- **Cost:** At the default timeout, a leader that lags stays for 600 ms longer. With a long one, a round trip of over
  450 ms now brings an election, if a follower's is at most half as long.
- **Test:** `TestALeaderWithALongTimeoutThatLagsMakesWayInTimeForAFailover`, which fails without the fix.
  `TestALeaderWithALongTimeoutStaysWhenAllLinksBecomeSlowButCanServe` fails with the shorter wait.
