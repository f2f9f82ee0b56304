# 632. A request that waits in the book holds up its client's unrelated requests

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With no fault, a request for another chain got `expired` after 5.5 to 7.4 s, unsent.
- **Cause:** A pipeline had one JSON-RPC batch under way, and 48 waiting calls took all of a client's turns.
- **Fix:** Requests share a batch, or wait for one, only if they are linked by their chains. Those that name a first
  block get 32 of the turns.
- **Cost:** A pipeline keeps the order on each chain, and no longer between chains. The rest was
  [bug 1142](1142-waiting-batches-take-all-turns.md).
- **Test:** `TestRequestsWaitOnlyForThoseThatNoncesLinkThemTo`, and the SDK's "a request that is not answered holds up
  none on another chain".
