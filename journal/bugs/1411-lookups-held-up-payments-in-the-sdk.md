# 1411. Look-ups held up payments in the SDK

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 200 look-ups of a dead chain made a payment on another wait 26 s.
- **Cause:** They could take all 48 turns of requests, and kept them through their retries.
- **Fix:** Look-ups and statements get at most 8 of those turns, and in Go 12 of the 32 for reads.
- **Cost:** A burst of look-ups takes longer.
- **Test:** `sdk/test/terms.test.ts`
