# 196. After a stall of the sequencers' disks, followers stop with "two different histories"

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With over 256 KiB of requests in flight, a stall of the disks made one or two followers exit.
- **Cause:** That of bug 175, which was found at the same time.
- **Fix:** That of bug 175. Also, a follower that has found its book wrong no longer saves or streams it in the moment
  before it stops. That was found by reading, and never seen.
- **Cost:** none
- **Test:** That of bug 175, and for the checkpoint and the stream `TestAFollowerWhoseBookDiffersFromTheLeadersStops`,
  which fails without the fix. The tester's script now passes, with large requests and with ordinary ones.
