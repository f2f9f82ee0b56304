# 1905. In a browser, the SDK reports payments as refused that are made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A connection dropped after the gateway had a large batch. Each call threw `rate_limited`, and each
  payment landed.
- **Cause:** Chromium posts such a request again by itself, and `fetch` shows only the second answer.
- **Fix:** In a browser, `rate_limited`, `overloaded` and `unavailable` leave a write open, since nobody has looked for
  an earlier copy. The SDK asks again.
- **Cost:** There, a write that gets only those refusals for 10 s ends in `outcome_unknown`.
- **Test:** `sdk/test/outcomes.test.ts`, which fails without the fix.
