# 1575. A call gets `exposure_limit` in a batch, and a receipt alone

- **State:** fixed
- **Found by:** a review of the documented limits
- **How it showed:** `acceptLowerPenalty` was off by default in a JSON-RPC batch. Bug 1144 has the other half of this
  entry.
- **Cause:** That protected the clients of release 1, which always call in a batch.
- **Fix:** There is one default, and the JSON-RPC server no longer tells a method that it is in a batch. A first try was
  dropped for the sake of programs that relied on the old one. But libraries batch calls unasked, so the cover of a request
  depended on what else was sent in that millisecond.
- **Cost:** A program that batches, and needs the full penalty, must say so. The changelog has that step. The tests in `e2e`
  now send `acceptLowerPenalty: false`, which is what they got before.
- **Test:** `TestACallInABatchAcceptsALowerPenaltyAsALoneOneDoes`, which failed before the fix.
