# 379. A healthy chain seals no block for 4 s, waiting for legs that cannot come

- **State:** open
- **Found by:** an independent tester
- **Kind:** slow or stopped
- **Known issue:** A block whose legs cannot reach its chain is sealed only just before its deadline.
- **How it showed:** The leader was cut off from the chains, and the followers heard them 5 s late. A chain got the
  followers' Pings, but no answer to its pulls. One seal was 2 s late, which saved no promise.
- **Cause:** The fix of bug 315 held a seal back for a whole slot whenever a Ping had announced legs. Its case was a
  chain that is slow but makes progress.
- **Fix:** At first the seal waited only while legs came in. But no chain can tell legs that cannot come from legs that are late, and that
  fix broke their promises. See [one-rule-for-sealing.md](../one-rule-for-sealing.md).
- **Cost:** The block waits for its legs, at most until just before the deadline.
- **Test:** `TestABlockWaitsOnlyAsLongAsItsDeadlineAllows`. `TestALoneChainDoesNotWaitForLegsThatCannotCome` is expected
  to fail.
- **Checked again:** The argument holds only while a promise binds before its chain has the leg (bug 1594). Otherwise a
  lone chain could seal on time, and a late leg that is no part of a bundle could get another block.
