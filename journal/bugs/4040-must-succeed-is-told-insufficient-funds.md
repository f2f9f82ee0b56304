# 4040. A request with `mustSucceed` was told `insufficient_funds`, although a promised credit covered it

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An account that had just been paid sent such a request. Its pending balance was 1 ether.
- **Cause:** The book looked for no cause to wait in a request that could not wait, and so passed on a verdict that counts only
  final credits. It did the same for a request whose `min` was too far ahead.
- **Fix:** The request waits for its credit (bug 4039). Until `finish-upgrade` it gets `unavailable`. One whose `min` is too far
  ahead gets `too_early`.
- **Cost:** None.
- **Test:** `TestATriedRequestThatACreditCoversIsNotToldThatItLacksFunds`.
