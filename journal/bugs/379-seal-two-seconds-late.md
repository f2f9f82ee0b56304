# 379. A healthy chain seals no block for 4 s, waiting for legs that cannot come

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The leader was cut off from the chains, and the followers heard them 5 s late. A chain got the
  followers' Pings, but no answer to its pulls. One seal was 2 s late, which saved no promise.
- **Cause:** The fix of bug 315 held a seal back for a whole slot whenever a Ping had announced legs. Its case was a
  chain that is slow but makes progress.
- **Fix:** The seal waits only while legs are being verified, or until the chain has been behind for 500 ms in which
  none arrived. That is the usual time from the cut-off to the seal.
- **Cost:** A leg that is announced, and then takes over 500 ms with no other leg before it, misses its block, as it did
  before that fix. A seal can still be late by what is left of those 500 ms.
- **Test:** `TestASealWaitsOnlyWhileLegsComeIn`, which fails without the fix. The two tests of bug 315 now have their leg
  in verification, as in that bug.
