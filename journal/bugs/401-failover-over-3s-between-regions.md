# 401. With round trips of 140 to 220 ms between the sequencers, a failover can take over 3 s

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** All links between the sequencers had the same delay, and the leader was killed. Of nine gaps between
  receipts, five were over 3 s with a round trip of 220 ms, three with 200 ms, and one, of 3.9 s, with 140 ms. Each run
  also broke 52 to 212 promises, which the tester's checker put down to bugs 19 and 225. With 40 ms the gaps were at most
  0.63 s.
- **Cause:** Both survivors campaign within one link's delay, so the first vote splits. The wait that keeps a split from
  repeating (bug 389) applies only to round trips of over 150 ms. Above that, one split and its back-off come on top of
  the round trips of a new term. Settlement has the same code.
- **Fix:** With a round trip of over 75 ms, each follower leaves those before it that round trip for their first campaign,
  and the wait of bug 389 applies. The fix of bug 427 saves further round trips. The longest of 12 simulated failovers
  went from 3.2 to 1.4 s at 140 ms, from 3.5 to 2.0 s at 200 ms, and from 4.6 to 2.9 s at 300 ms. On real processes, on a
  busy host, the median of nine gaps was 1.5 s at 140 ms, 2.3 s at 220 ms and 2.9 s at 300 ms. But in the first two, one
  gap was still 3.2 or 3.3 s, so the tester's script passes only in some runs, and promises still break. About nine round trips
  remain: the election, the term's first entries with their permits, and the request's own commit and permit.
  A second tester found that the fix does not help with `election = "1s"`, which settlement always has. The 75 ms are five
  heartbeat intervals, and so 500 ms there. With a round trip of 220 ms, six of six failovers split the vote and took 2.6
  to 6.0 s, against 2.7 to 4.9 s before the fix. Now, whatever the timeout, a measured round trip of over 60 ms sets the
  second follower's turn, and a replica that has voted waits for two such round trips. On real processes, five of six such
  failovers then took 2.2 to 2.5 s and one took 3.8 s, against 3.7 to 6.0 s without that change. Five still took two
  terms.
- **Cost:** Over such links, if the first follower cannot win, the second campaigns a round trip later than before.
  With a long timeout the measurement is coarse, so that can cost up to half a timeout over quick links too.
- **Test:** `TestAFailoverBetweenRegionsTakesAtMostThreeSeconds` and
  `TestAFailoverBetweenRegionsWithALongTimeoutTakesOneTerm`, which fail without the fix.
  `TestAFailoverBetweenContinentsTakesAtMostThreeSeconds` is expected to fail.
- **Known issue:** If all the sequencers are far apart, a failover can break promises, which are paid. With round trips of
  140 ms or more it sometimes takes over 3 s, and from 300 ms on often.
