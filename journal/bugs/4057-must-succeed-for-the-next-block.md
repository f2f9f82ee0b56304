# 4057. `mustSucceed` for the next block got `too_early`, with false advice

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The refusal advised to send the request at most 8 s before its block opens. It had been sent under 2 s before.
- **Cause:** Such a request could not wait (bug 4039), and the reason has one text.
- **Fix:** It waits for its block. Until `finish-upgrade`, the refusal names the true cause.
- **Cost:** None.
- **Test:** `TestATriedRequestWaitsAsAnyOtherAndNoTrialOutlastsTheWait` and
  `TestNothingIsSentThatRelease6CannotReadUntilTheUpgradeIsFinished`.
