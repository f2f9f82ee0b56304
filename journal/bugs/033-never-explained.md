# 33. Four failures in long runs were never explained

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** broken promise
- **In short:** In long runs, promises twice broke for no known cause.
- **Known issue:** In long runs on separate machines, promises twice broke for no known cause, and a follower once
  stayed behind for two minutes. Neither recurred in an hour at 100,000 a second, nor in an audited one at 40,000 (G18).
- **No test:** No way to cause it is known.
- **How it showed:** A hand-over refused 16,343 requests. 3,636 promises broke 3 s after a one-way partition had healed,
  578 broke with no fault, and a follower was behind for 123 s.
- **Cause:** The hand-over went to a follower whose settlement status was stale. The other three are still unexplained,
  and an independent tester could not repeat them.
- **Fix:** No leader hands over to a replica whose settlement status is stale. Nothing was done for the other three.
  Elections in overload, which have since been ended, do not explain them: seven such terms broke no promise. See
  [one-judge.md](../one-judge.md).
- **Cost:** none
- **Test:** `TestALeaderDoesNotHandOverToAFollowerWithAStaleSettlementStatus`. The tester's script now passes. No test
  shows the other three, because no way to cause them is known.
- **What remains:** In long runs on separate machines, promises twice broke without a known cause, and were paid. A
  follower once stayed behind for two minutes. In [an hour at 100,000 a second](../runs/machines-of-release-6.md#the-hour), no promise
  broke, and the leader's memory grew by 3% in the second half. A follower whose host withholds half of its cores does fall behind
  ([bug 3340](3340-a-starved-follower-makes-a-failover-slow.md)).
- **Also reported as 1531, 1533, 1534, 1536, 1538 and 1540:** These events of earlier releases left no logs, and were
  not reproduced: two failed audits on an overloaded machine, a gap of 13 s after a restart, one `nonce_too_high` after
  a pause, a batch that had no answer 700 ms after SIGTERM, and a soak whose memory may still have grown at 7,354 MiB.
  The 13 promises that broke at a kill of all sequencers fit bugs 17 and 19, which are fixed.
