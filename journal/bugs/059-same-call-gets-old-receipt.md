# 59. A new `Send` of an equal payment returns the receipt of an earlier one

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a broken promise or an unknown outcome, equal payments were confirmed and never made.
- **Cause:** The nonce was used again, and signing is deterministic, so the new request was the old one.
- **Fix:** Both clients choose the tip at random from the 100 million values that pay the same price under the fee cap,
  so each request has transactions of its own, across processes too. A random salt would not do: two requests would
  still share one transaction. With a base fee below 2^24 wei, the cap is varied instead.
- **Cost:** `maxPriorityFeePerGas` is no longer the tip that is paid. The price, the penalty and the balance needed are
  the same, except that with a tiny base fee the balance must cover the higher cap.
- **Test:** `TestAnEqualCallIsAnotherTransaction` and its counterpart in the SDK, which fail without the fix. The
  tester's script now passes.
