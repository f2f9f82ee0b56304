# 1799. The SDK signed a value that was no number as zero

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `value: NaN` or `''` paid nothing and got a receipt, and data of an odd length was padded.
- **Cause:** viem takes whatever is falsy for zero.
- **Fix:** Such a call is `malformed`.
- **Cost:** None.
- **Test:** `sdk/test/outcomes.test.ts`
