# 428. The documented limits on a leader's round trip are shorter than the real ones

- **State:** fixed
- **Found by:** an independent tester, by reading
- **How it showed:** The documents and comments gave 300 ms and 900 ms for two limits that were 375 ms and 1.1 s.
- **Cause:** They counted a heartbeat interval as 12 ms. An interval ends only at a tick, and so lasts 15 ms (bug 391).
- **Fix:** The documents and comments give the real times, and the first limit is gone (bug 304). The intervals stay as
  they are, because the election's timers were tuned with them. The election timeout, and the 300 ms after which a
  leader that hears nobody steps down, are not counted in intervals, and were right.
- **Cost:** none
- **Test:** None, since only text has changed.
