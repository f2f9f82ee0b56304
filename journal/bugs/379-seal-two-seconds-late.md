# 379. A healthy chain seals no block for 4 s, waiting for legs that cannot come

- **State:** limit
- **Found by:** an independent tester
- **How it showed:** The leader was cut off from the chains, and the followers heard them 5 s late. A chain got the
  followers' Pings, but no answer to its pulls. One seal was 2 s late, which saved no promise.
- **Cause:** The fix of bug 315 held a seal back for a whole slot whenever a Ping had announced legs. Its case was a
  chain that is slow but makes progress.
- **Fix:** At first the seal waited only while legs came in. But no chain can tell legs that cannot come from legs that are late, and that
  fix broke their promises. See [one-rule-for-sealing.md](../one-rule-for-sealing.md).
- **Cost:** The block waits for its legs, at most until just before the deadline.
- **Test:** `TestABlockWaitsOnlyAsLongAsItsDeadlineAllows` and `TestLegsReachAChainThatIsCutFromTheSequencers`.
- **Later:** A chain whose pulls go unanswered now gets its legs through settlement's members, a second after the block was due.
- **Limit:** A receipt [leaves at the commit](../receipt-at-the-commit.md), so a client may hold one for any leg that is on its way.
  Legs that cannot come and legs that are late look alike until the deadline, and sealing sooner breaks the promises of the latter.
