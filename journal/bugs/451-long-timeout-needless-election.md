# 451. With a long election timeout, a delay on all links deposes the sequencers' leader

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `election = "1s"`, all links between the sequencers took 700 or 850 ms each way for about 2 s.
  The leader stepped down in 15 of 15 episodes, and in none of 11 before the fix of bug 404. The gap between receipts
  was 20 to 60 ms longer than before, and no promise broke. With `election = "2s"`, 450 ms did it in one of three
  episodes, and that election took 3.3 s.
- **Cause:** The followers' reports of their round trips are stale for up to two delays, as in bug 403. Since the fix of
  bug 404, the sequencers' leader waits for only 600 ms, and not at all if its round trip is over twice that.
- **Fix:** As for bug 403. Round trips are also measured in time, and as often whatever the timeout. See
  [one-judge.md](../one-judge.md).
- **Cost:** With a long timeout, replicas send each other more messages than before.
- **Test:** `TestALeaderWithALongTimeoutStaysWhenAllLinksBecomeSlowerStill` and
  `TestALeaderWithAVeryLongTimeoutStaysWhenAllLinksBecomeSlow`.
