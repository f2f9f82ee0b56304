# 108. If one follower's fsync is slow, no leader is elected

- **State:** partly fixed
- **Found by:** an independent tester
- **Kind:** slow or stopped
- **In short:** A failover that needs a sequencer with slow fsyncs is slow.
- **Known issue:** A failover that needs a sequencer whose fsyncs take over 70 ms leaves a gap of four to eight fsyncs (G18).
- **How it showed:** With fsyncs of 150 ms there was no leader for 32 s after the leader's death. With 20 ms the gap was
  0.75 s.
- **Cause:** A candidate campaigned again before a vote could reach its disk, and each new term cost three more fsyncs.
- **Fix:** A replica says when its vote waits for its disk, and nobody campaigns meanwhile unless a majority can do
  without that vote. A pre-vote no longer waits for the disk, and a vote costs one fsync. Settlement has the same code.
  The tester's script now gives gaps of 0.14 s at 20 ms, 0.25 s at 50 ms, 0.83 s at 150 ms and 0.95 s at 200 ms. At 200
  ms no fix can reach the 500 ms of G18 with certainty: the write in progress, the vote and the first commit each need
  the slow disk, in turn. At 150 ms those three would just fit. The other two are the new leader's empty entry and the
  commit of the first request. Sharing one fsync among the last three would mean taking requests before the inherited
  entries are resolved, and we did not risk that. We did try starting each term with a commit margin of 600 ms, so that
  the first request is not placed anew. The median of 12 simulated gaps fell from 0.78 to 0.66 s at 150 ms, and from
  1.45 to 0.91 s at 200 ms. Both still miss G18, and every failover would close blocks early, so we dropped it. Since
  then, a term starts with the margin that the measured writes need, and takes requests before its first entries are
  decided. That bounds the gap by eight writes, which `TestAFailoverThatNeedsASlowDiskTakesOneTermAndEightWrites`
  checks. Seals wait meanwhile. See [one-judge.md](../one-judge.md).
- **Cost:** The wire version is 7.
- **Test:** `TestAnElectionWaitsForTheVoteOfASlowDisk`, for both roles, and `TestSequencersStartAlthoughOneDiskIsSlow`,
  which fail without the fix. The tester's script asks for 500 ms, so it passes at 20 and 50 ms, and still fails at 150
  and 200. `TestAFailoverThatNeedsAVerySlowDiskLeavesAShortGap` is expected to fail.
- **What remains:** A failover that needs a sequencer whose fsyncs take over about 70 ms leaves a gap of four to eight
  such fsyncs, which can be more than the 500 ms of G18.
- **Later:** A false frame during such a failover made it take up to 10.9 writes. Since the fix of [bug 4507](4507-a-false-frame-after-a-sudden-delay.md)
  it is within eight, which `TestSuchAFailoverTakesEightWritesAlsoWithAFalseFrame` checks.
- **Also reported as 1528:** With quick disks, a silent leader left gaps of up to 231 ms, and a death in a surge 434 ms.
  Both are within G18.
