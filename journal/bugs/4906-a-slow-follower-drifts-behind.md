# 4906. A slow follower drifted behind in spite of the log's rate limit

- **State:** fixed
- **Found by:** [an independent check](../runs/a-slow-follower-on-machines.md) of the fix of bug 3340, on separate machines
- **How it showed:** With a follower's link at 48 MiB/s in a surge, that follower fell 4 s behind, and the leader's death left gaps of 5.0 and 5.8 s (G17).
- **Cause:** The limit never fell below 90% of the follower's pace. That pace is the better of two noisy measurements, and so is probably too high by more.
- **Fix:** The limit goes on falling with the lag, down to half the pace. The gaps were then 2.8 and 1.8 s.
- **Cost:** After a surge begins, the leader takes less for some seconds: 34 MiB/s in place of 36 beside a follower that takes 40.
- **Test:** `TestAFailoverInASurgeDoesNotWaitLongForASlowFollower`. It demanded 35 MiB/s from 3 to 5 s into the surge, and now 32 there and 38 in the next 2 s, which fails without the fix. The leader dies at both times, as the check of that change asked.
  Its follower's pace has no noise, so only the runs on machines show the drift itself.
