# 413. The SDK's `waitForVerdict` throws a `TypeError` for a null receipt

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `waitForVerdict({ receipt: null })`, as after a look-up that found nothing, failed with a
  `TypeError`, and not with a `KeelhaulError`. So did `getBalance` without parameters, and a stream with a negative
  `from` threw an error of viem's.
- **Cause:** Unlike the other actions, these did not convert the errors that their arguments cause.
- **Fix:** They fail with the reason `malformed`. An aborted wait still fails with its signal's reason.
- **Cost:** none
- **Test:** "a wrong argument is malformed, and an abort keeps its reason" in the SDK, which fails without the fix.
