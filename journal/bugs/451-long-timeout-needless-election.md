# 451. With a long election timeout, a delay on all links deposes the sequencers' leader

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** With `election = "1s"`, all links between the sequencers took 700 or 850 ms each way for about 2 s.
  The leader stepped down in 15 of 15 episodes, and in none of 11 before the fix of bug 404. The gap between receipts
  was 20 to 60 ms longer than before, and no promise broke. With `election = "2s"`, 450 ms did it in one of three
  episodes, and that election took 3.3 s.
- **Cause:** The followers' reports of their round trips are stale for up to two delays, as in bug 403. Since the fix of
  bug 404, the sequencers' leader waits for only 600 ms, and not at all if its round trip is over twice that.
- **Fix:** A replica reports no round trip while every peer's status is overdue (see bug 484). When all links become
  slow, that happens at once, so the followers stop looking better within two status periods. When only the leader lags,
  they still hear each other. The leader now skips its wait only at a round trip of over five times that wait, which is
  2 s. On real processes it stayed in four of four episodes at 700 and 850 ms, and in none of four without the fix. The
  fix of bug 404 stays. Raft's own check still ends a term once no heartbeat has been answered for two timeouts, which
  is the second cause of bug 403. With `election = "2s"`, two heartbeat intervals use up the wait. An independent tester
  still saw elections in 7 of 20 episodes at 450 and 520 ms, against 14 of 20 before. Nothing more was tried for that.
- **Cost:** With a long timeout, a leader whose round trip is between 1.2 and 2 s stays for 400 ms longer. With
  `election = "1s"` and a lag of 1.9 s, the gap between receipts went from 2.0 to 2.3 s. Followers of the previous
  version still send stale reports.
- **Test:** `TestALeaderWithALongTimeoutStaysWhenAllLinksBecomeSlowerStill`, which fails without the fix.
  `TestALeaderWithAVeryLongTimeoutStaysWhenAllLinksBecomeSlow` is expected to fail.
- **Known issue:** With an `election` timeout of over 1 s, a sudden delay of about half a second on all links between
  the sequencers can still bring a needless election. With one of 1 s, so can such a delay of only what the followers
  send.
