# 1262. Polls of one filter can stall a chain's reads, and an unknown filter's logs panic

- **State:** fixed
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), by reading. No release had it.
- **Cause:** The fix of [bug 1200](1200-overlapping-polls-repeat-blocks.md). A poll kept its turn of the scheduler while it waited for the
  filter's lock, whose holder needs a turn again after it has asked the engine. And `eth_getFilterLogs` read through the nil
  pointer of an unknown filter.
- **Fix:** A poll waits without a turn, and an unknown filter gets its usual error.
- **Test:** `TestAPollThatWaitsForAnotherHoldsNoTurn`, `TestTheLogsOfAnUnknownFilterAreAnError`
