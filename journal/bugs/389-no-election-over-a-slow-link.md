# 389. If one follower's messages are late, no leader is elected

- **State:** partly fixed
- **Found by:** an independent tester
- **Kind:** slow or stopped
- **In short:** A failover takes over 3 s if the sequencers' round trips exceed 450 ms.
- **Known issue:** A failover takes up to 6.5 round trips between the sequencers, and so over 3 s if those exceed 450
  ms (G17).
- **How it showed:** One follower heard the other sequencers 450 ms late, and the leader was killed. Nobody got a
  receipt until the delay ended, 10 s later.
- **Cause:** Both survivors campaigned again before a vote could come back. And Raft's own check of the quorum deposed a
  winner that had no answer within 20 heartbeat intervals.
- **Fix:** A replica that has voted waits for the measured round trip before it campaigns, and of two whose pre-votes
  cross, one gives up. Raft's own check of the quorum no longer runs. The simulated gap at 450 ms is 2.3 or 2.7 s. The
  pre-vote, the vote, the term's first entries, a commit and a permit remain, and each needs a round trip. See
  [one-judge.md](../one-judge.md).
- **Cost:** none
- **Test:** `TestAnElectionWaitsForAVoteOverASlowLink` and `TestAFailoverOverASlowLinkTakesAtMostThreeSeconds`.
  `TestAFailoverOverRoundTripsOfHalfASecondTakesAtMostThreeSeconds` is expected to fail.
- **What remains:** A failover takes up to 6.5 round trips between the sequencers, and so over 3 s if those exceed 450
  ms. One of them could go if a new leader proposed its empty entry, and asked for permits, before Raft's own first entry is committed. That is untried.
- **Later:** A sudden rise to 900 ms on all links now holds requests up for 2.8 s, and not 4.3; see bug 2560 and
  `TestASuddenRiseOfAllRoundTripsTo900MsHoldsRequestsUpForAtMostThreeSeconds`.
