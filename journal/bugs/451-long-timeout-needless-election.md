# 451. With a long election timeout, a delay on all links deposes the sequencers' leader

- **State:** open
- **Found by:** an independent tester
- **How it showed:** With `election = "1s"`, all links between the sequencers took 700 or 850 ms each way for about 2 s.
  The leader stepped down in 15 of 15 episodes, and in none of 11 before the fix of bug 404. The gap between receipts was
  20 to 60 ms longer than before, and no promise broke. With `election = "2s"`, 450 ms did it in one of three episodes,
  and that election took 3.3 s.
- **Cause:** The followers' reports of their round trips are stale for up to two delays, as in bug 403. Since the fix of
  bug 404, the sequencers' leader waits for only 600 ms, and not at all if its round trip is over twice that.
- **Fix:** None was tried. Until the newer reports come, the leader cannot tell this from a lag of its own. To wait for
  them is bug 404, in which the fault of one sequencer holds requests up for over 3 s. That is worse, so its fix stays.
- **Cost:** none
- **Test:** `TestALeaderWithALongTimeoutStaysWhenAllLinksBecomeSlowerStill`, which is expected to fail.
- **Known issue:** With a raised `election` timeout, a sudden delay of about half a second or more on all links between
  the sequencers can still bring a needless election.
