# 80. One bad answer from one gateway is final

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After an internal error, a null or a spoiled receipt, the second gateway was never asked, and a
  payment that was made ended in a plain error.
- **Cause:** Both clients decoded and checked a result only after their retries had ended, and Go took an error without
  a reason for a refusal.
- **Fix:** Results are decoded and checked within each attempt, for every method, and a bad one goes to the next node. A
  request that gets only bad receipts ends in `outcome_unknown`, and a look-up in `unavailable`. The flaw is wrapped in
  Go, and is the `cause` in TypeScript.
- **Cost:** In TypeScript, the reason after a bad receipt is no longer `invalid_receipt`.
- **Test:** `TestRetries` and its counterpart in the SDK, which fail without the fix. The tester's script now passes.
