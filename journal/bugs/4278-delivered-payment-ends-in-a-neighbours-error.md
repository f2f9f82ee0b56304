# 4278. In the SDK, a promised payment that waits for its delivery ends in another call's error

- **State:** fixed
- **Found by:** a tester of the fixes
- **How it showed:** The signer declined to reprice one call. A payment of the same batch ended in `malformed`, and landed.
- **Cause:** A failure to sign again ended every open request of the batch. Since the fix of bug 4223, those include promised
  ones.
- **Fix:** It ends only its own request.
- **Cost:** None.
- **Test:** `sdk/test/batches.test.ts`.
