# 4860. A catch-up on a slow link sends the same entries again and again

- **State:** fixed
- **Found by:** a run for [bug 3340](3340-a-starved-follower-makes-a-failover-slow.md), with a follower's link limited to 43 MiB/s
- **How it showed:** Once the follower's next entries had left the leader's memory, it took about 10 MiB/s, and nothing in most half seconds. It was 580 MiB behind after 11 s.
- **Cause:** The catch-up from the disk began at what the follower had stored, although 32 MiB more were under way. The copies took longer than the catch-up's timeout, so it began again, with more copies.
- **Fix:** It begins after what has been sent, if the follower has lately acknowledged entries. Any progress restarts the timeout.
- **Cost:** If those entries were lost after all, a round trip or one timeout.
- **Test:** `TestAFollowerOnASlowLinkIsSentNoEntryTwice`, which fails without the fix.
