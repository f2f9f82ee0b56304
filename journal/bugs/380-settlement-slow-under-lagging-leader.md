# 380. A settlement leader that hears the others 1 to 2.5 s late keeps the lead, and makes half as many blocks

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With a delay of 2.3 s from the other members to the leader, settlement made 7 blocks in 15 s, while
  two healthy members stood by.
- **Cause:** The fix of bug 335 took its limit from the timeout of reads. But the leader proposes one entry at a time, so
  a round trip over the block time slows the blocks. One of over half that time did too, because a block that had waited
  for the entry before it was taken for the end of an outage, which starts a new schedule.
- **Fix:** The leader steps down beyond a round trip of 1 s, if a follower's is at most half as long, and at most 1 s.
  Replicas tell each other that round trip as a number, instead of two flags. A block that has waited for a commit of
  under a second keeps the schedule.
- **Cost:** Such a lag now costs settlement an election from 1 s on. After one slow commit, the next block can follow
  sooner than half a second later. The messages between replicas have changed. See also bug 403.
- **Test:** `TestALeaderWithALongTimeoutStepsDownOnceItsCommitsTakeOverASecond` and
  `TestCommitsOfUnderASecondDoNotSlowTheBlocks`, which fail without the fix.
