# 1600. A sender is refused until finality, although its legs land

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** After a chain's disk had stalled, or after a slow failover, a sender got `sender_recovering` while
  all others were served. Every promise was honored. Three rules of the judge passed that in silence.
- **Cause:** The book marks a sender whose leg is unacknowledged when its block is due (G13). Only finality lifts the
  mark, although the block now waits for the leg.
- **Fix:** The leader's block window counts a due block as whole until the chain has sealed it, or it is half a grace
  period overdue. A chain that may have given up a block unheard is silent or far from finality, and so gets no promises
  anyway. Our first guess, a rule of the book that lifts the mark, was not needed. Chains of release 4 seal by their
  clocks, so this starts at `admin finish-upgrade`.
- **Cost:** none
- **Test:** `TestALateLegWhoseBlockWaitsForItDoesNotStopItsSender` and
  `TestASenderWhoseLegsAllLandIsServedAsSoonAsOthers`, which both failed without the fix.
  `TestAShortLagDelaysAReceiptAndItsBlock` demanded the refusal, and now demands a receipt.
