# 1575. A call gets `exposure_limit` in a batch, and a receipt alone

- **State:** open
- **Found by:** a review of the documented limits
- **Kind:** missed answer
- **Known issue:** A call in a batch can get `exposure_limit` where a lone one gets a lower penalty.
- **How it showed:** `acceptLowerPenalty` was off by default in a JSON-RPC batch. Bug 1144 has the other half of this
  entry.
- **Cause:** That protected the clients of release 1, which always call in a batch.
- **Fix:** One default for both was built, and dropped. Release 4 documents that a call in a batch gets the full penalty
  or a refusal, so a program that relies on that would silently get less cover. The fault tests in `e2e/watcher_test.go`
  do rely on it, and no longer passed.
- **Test:** `TestACallInABatchAcceptsALowerPenaltyAsALoneOneDoes` is expected to fail.
