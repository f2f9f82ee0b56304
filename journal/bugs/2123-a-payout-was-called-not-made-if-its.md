# 2123. A payout was called not made if its tag had been through JSON

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The SDK answered the repeat of a payout that was made with `nonce_too_low`. Its user paid twice.
- **Cause:** The tag came back as a number or a string, and the SDK compared that with a bigint.
- **Fix:** `payout` and `waitForPayout` convert a whole number in either form, and refuse anything else as `malformed`.
- **Test:** "a tag that has been through JSON still finds its payout", in the SDK, which failed before the fix.
