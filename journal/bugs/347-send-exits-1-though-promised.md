# 347. `keelhaul send` exits with 1 for a request that is promised

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** It exited as it does for a refusal when the answers were lost, when it was interrupted before the
  answer, and when `--tx` repeated a promised transaction with a higher `--min-penalty` or another `--salt`. A script
  would have paid again.
- **Cause:** Only a failure after a receipt, and `already_included`, had exit code 3.
- **Fix:** `outcome_unknown` has that code too, and so has `nonce_too_low` for signed transactions whose nonce is
  promised and not yet final. A receipt whose penalty is below `--min-penalty` is saved and printed, with code 3.
- **Cost:** Code 3 no longer proves a promise. It means that the payment must not be signed again before the outcome is
  known.
- **Test:** `TestSendExitsWithThreeUnlessThePaymentWasNotMade`, which fails if only `already_included` has the code.
