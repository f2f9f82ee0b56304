# 389. If one follower's messages are late, no leader is elected

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** One follower heard the other sequencers 450 ms late, and the leader was killed. Nobody got a
  receipt until the delay ended, 10 s later.
- **Cause:** Both survivors campaigned again before a vote could come back. And Raft's own check of the quorum deposed a
  winner that had no answer within 20 heartbeat intervals.
- **Fix:** A replica whose round trip to a majority is over 75 ms allows for that round trip,
  unless a peer with much quicker links could lead. After a vote it does not campaign for that long, or for longer if a replica
  before it in the list is up, so that a split vote is not repeated. As a new leader, it starts Raft's check that much
  later. With quick links nothing changes. Settlement has the same code. On real processes, the gap at 450 ms was 2.3 s
  in three runs and 3.8 s in one. The shorter is the five round trips of the pre-vote, the vote, the term's first entry,
  a commit and a permit. A split vote adds three, and a first request that is placed anew adds more. The fixes of bugs
  401 and 427 made both rarer. The median of 12 simulated failovers at 300 ms went from 4.0 to 2.6 s if the late follower
  is the first to campaign, and from 2.5 to 1.5 s if it is the second. At 450 ms it went from 5.2 to 4.7 s, and from 4.4
  to 3.2 s.
- **Cost:** Over slow links, a campaign that fails is repeated later. At 200 ms, a simulated failover takes 1 to 2.5 s,
  where it took 1.6 to 4.5 s, but some orders of events take up to a second longer than before.
- **Test:** `TestAnElectionWaitsForAVoteOverASlowLink`, which fails without the fix.
  `TestAFailoverOverASlowLinkTakesAtMostThreeSeconds` is expected to fail.
- **Known issue:** A failover that needs a sequencer with a round trip of over about 300 ms can take over 3 s: up to 5 s
  at 450 ms, and 12 s at 800 ms. Beyond about 1 s no leader is elected, unless the `election` timeout is raised.
