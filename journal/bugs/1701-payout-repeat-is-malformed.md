# 1701. The SDK's documented repeat of a payout got `malformed`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The payout was made, and its repeat with the error's `expectedNonce` was refused.
- **Cause:** That field is a number, and `nonce` had to be a bigint.
- **Fix:** `nonce` may be either.
- **Cost:** None.
- **Test:** `sdk/test/outcomes.test.ts`
