# 335. Settlement's leader keeps the lead while it hears the others 4.6 s late, and reads of verdicts fail

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The delay from the other members to the leader grew to 4.6 s. Of 60 reads at a gateway, 16 to 26
  were `unavailable`, while two healthy members stood by.
- **Cause:** The fix of bug 288 lets a leader stay up to five election timeouts, which is 5 s in settlement. A read
  waits for a commit, and gives up after 3 s.
- **Fix:** The limit is at most 2.5 s, unless that is less than two election timeouts. Bug 380 has lowered it to 1 s.
- **Cost:** Such a lag now costs settlement an election from 2.5 s on.
- **Test:** `TestALeaderWithALongTimeoutStepsDownOnceItsCommitsTakeOverASecond`, which fails without the fix. The
  tester's script now passes.
