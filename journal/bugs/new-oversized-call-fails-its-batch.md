# One oversized call fails the other requests of its batch

- **State:** fixed
- **Found by:** an independent tester, by reading
- **How it showed:** A pipeline put a call of any size into a batch, which a gateway refuses as a whole if it is too
  large.
- **Cause:** Neither client limited a single request.
- **Fix:** Both refuse a request with over 16 calls, or with over 128 KiB of data in a call, before it takes a nonce.
- **Cost:** none
- **Test:** `TestAnOversizedCallDoesNotReachTheBatch` and its counterpart in the SDK, which fail without the fix.
