# 1702. In the SDK, the repeat of a paid request with `bind` got `malformed`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `promise` was called with the error's `txs` and the options of `send`, as the guide says.
- **Cause:** `promise` did not know that option.
- **Fix:** It takes `bind`, and refuses only `true` for transactions that are not bound.
- **Cost:** None.
- **Test:** `sdk/test/outcomes.test.ts`
