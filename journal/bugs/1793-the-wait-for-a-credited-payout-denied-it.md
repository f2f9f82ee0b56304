# 1793. The wait for a credited payout denied it

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `WaitForPayout` gave `nonce_too_low` for the result of a repeat that had stayed unknown.
- **Cause:** The fix of 1306 returned a payout without a hash if the repeat could not be sent.
- **Fix:** The client remembers the payout that it sent, and returns that.
- **Cost:** None.
- **Test:** `TestARevokedKeyLeavesAPayoutUnknown`
