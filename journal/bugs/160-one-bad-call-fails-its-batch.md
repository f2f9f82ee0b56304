# 160. One bad request in a pipeline fails the valid payments of its batch

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Twenty transfers ended in `too_large`, or in an error with no reason, because of one request behind
  them.
- **Cause:** Neither client checked a request before it joined a batch, which is encoded and refused as a whole.
- **Fix:** Both refuse a request with over 16 calls, with over 128 KiB of data in a call, or with options that cannot be
  encoded, before it takes a nonce.
- **Cost:** none
- **Test:** `TestAnOversizedCallDoesNotReachTheBatch`, and "a bad call fails alone, and with a reason" in the SDK, which
  fail without the fix. The tester's script now passes.
