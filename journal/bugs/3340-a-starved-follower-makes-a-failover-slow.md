# 3340. A follower that is short of cores makes a failover take seconds

- **State:** partly fixed
- **Found by:** [a surge on separate machines](../runs/machines-of-release-6.md#the-surge)
- **Kind:** slow or stopped
- **Known issue:** A follower that takes under 32 MiB/s, or is often held up for over half a second, falls behind in a surge. If the leader then dies, no receipt comes until
  that follower has caught up, which took 5 s with half a core (G17).
- **How it showed:** The leader was killed while it served 150,000 requests a second. Its successor was elected within 0.2 s, and served 5.7 s later. The audit failed for that gap alone. No promise broke.
- **Cause:** The third sequencer's host withheld 4 of its 8 cores. Its event loop was always busy, nine tenths of it in the book, and its log was 1,100 entries behind.
  It took in about 70 MB/s, far below the 400 that G17 asks for. We did not find out whether its loop or its link set that rate.
- **Fix:** Above 32 MiB/s, the log's rate limit follows a follower that a successor would need, and holds it about a second behind. It goes by the mean pace of 3 s, and lets go only under 16 MiB/s, or after 2 s of silence.
  [needed-follower.md](../needed-follower.md#a-follower-that-is-slow) has the options and numbers.
- **Cost:** In such a surge one slow follower lowers the capacity, and the excess is refused. G58 has that new limit, since the 3 s of a failover come first. If that follower dies, the limit lasts for 2 s more.
- **Test:** `TestAFailoverInASurgeDoesNotWaitLongForASlowFollower`, whose failover takes 7.7 s without the fix and 1.5 with it. `TestNoRequestWaitsForAFollowerInVain` has the cases in which nothing may be slowed.
  `TestAFailoverIsQuickIfASlowFollowersPaceIsUneven` took 4.8 to 9.9 s with the first fix alone. `TestAFailoverInASurgeIsQuickBesideAFollowerThatIsTooSlowForTheFullLoad` is expected to fail.
- **What remains:** The limit has a floor, so that no follower slows the full load. And a catch-up from the disk repeats its entries after each stall of half a second. See [the runs on separate machines](../runs/a-slow-follower-on-machines.md#after-the-second-fix).
