# 980. A leader whose disk is full leaves a promise that is born broken

- **State:** fixed
- **Found by:** `TestALeaderWhoseDiskIsFullStopsWithoutAcknowledging`, which failed in 3 of 5 runs, and in none of 4 at release 2
- **How it showed:** With one follower paused, the leader's write failed. Four seconds later its successor promised the
  request in that write a block that had sealed. The promise was paid.
- **Cause:** The other follower had given an early permit, and the leader stopped before the 3 ms after which it gives such
  permits back. That is read from the code, and not traced. We do not know why release 2 won that race. A bisection with two runs
  for each commit named an unrelated one.
- **Fix:** Early permits are deleted, and a block waits for the successor; see [one-rule-for-sealing.md](../one-rule-for-sealing.md).
  That replaced a first fix, in which the replica ran on for 100 ms to give those permits back.
- **Cost:** One more round trip for each receipt.
- **Test:** `TestALeaderWhoseDiskIsFullStopsWithoutAcknowledging`, unchanged.
