# 1575. A call gets `exposure_limit` in a batch, and a receipt alone

- **State:** fixed
- **Found by:** a review of the documented limits
- **How it showed:** `acceptLowerPenalty` was off by default in a JSON-RPC batch. Bug 1144 has the other half of this
  entry.
- **Cause:** That protected the clients of release 1, which always call in a batch.
- **Fix:** The default is the same everywhere, and a method no longer knows whether it is in a batch.
- **Cost:** A program that needs the full penalty must say so in a batch too. A client of release 1 rejects a receipt
  with a lower penalty, and must be upgraded.
- **Test:** `TestACallInABatchAcceptsALowerPenaltyAsALoneOneDoes`, which fails without the fix.
