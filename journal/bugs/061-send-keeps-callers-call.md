# 61. Both pipelines read the caller's call after `Send` has returned

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A reused value paid the wrong amount or the wrong payee.
- **Cause:** The pipelines kept the caller's numbers, bytes and objects, and signed later.
- **Fix:** Both copy the calls and the options at once. TypeScript's `promise` and streams copy their arguments too.
- **Cost:** none
- **Test:** `TestSendCopiesItsArguments` and its counterpart in the SDK, which fail without the fix. The tester's script
  now passes.
