# 391. A leader that hears its followers 700 ms late keeps the lead, and requests wait for over 3 s

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The delay from the followers to the leader grew in steps to 700 ms. There was no election, gaps
  between receipts reached 4 s, and some requests ended as `outcome_unknown`.
- **Cause:** The limit of bug 288 was 50 heartbeat intervals, meant as 600 ms. An interval ends only at a tick, and so
  lasts about 15 ms instead of 12. Even 600 ms was too much: a request may wait for the entry before it, for its own,
  and for one that places it anew, and each takes two round trips.
- **Fix:** The limit is 30 intervals, which is about 450 ms. The intervals stay as they are, because every other timer
  of the election was tuned and tested with them.
- **Cost:** A round trip of 450 to 750 ms now brings an election, if a follower has quick links.
- **Test:** `TestALeaderThatHearsItsFollowersHalfASecondLateIsReplaced`, which fails without the fix.
