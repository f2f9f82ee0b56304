# 1335. In the SDK, a second `outcome_unknown` had no `options`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The next repeat had no limits, and was admitted 23 s after its expiry.
- **Cause:** `notSent` set only `txs`.
- **Fix:** It also sets the options that were sent, or would have been.
- **Cost:** None.
- **Test:** `sdk/test/outcomes.test.ts`
