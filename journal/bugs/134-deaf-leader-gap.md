# 134. A leader that can send but no longer hears its followers leaves a gap of up to 0.7 s

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the leader's incoming links from its followers cut, gaps between receipts were 374 to 724 ms.
- **Cause:** The followers still got heartbeats, so only raft's own check of the quorum ended the term, after 300 to 600
  ms.
- **Fix:** A leader steps down once it has heard no majority for two and a half election timeouts, 300 ms.
- **Cost:** A leader whose followers all stand still for 300 ms now always costs an election.
- **Test:** `TestALeaderThatHearsNoFollowerIsReplacedInTime`, which fails without the fix. Both testers' scripts now
  pass, with gaps of 310 to 360 ms.
