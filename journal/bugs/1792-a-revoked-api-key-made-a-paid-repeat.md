# 1792. A revoked API key made a paid repeat read as refused

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `payout --nonce` and `send --tx` exited with 1 for payments that were made.
- **Cause:** HTTP 401 has the reason `malformed`, which the fixes of 1306, 1338 and 1339 took for final.
- **Fix:** The error says that the whole message was turned away, and then settles nothing.
- **Cost:** None.
- **Test:** `TestARevokedKeyLeavesAPayoutUnknown`
