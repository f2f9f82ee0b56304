# 2126. An estimate that waits gets its wallet's next transaction refused

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** On an EVM chain with slots of 4 s or more, a wallet called a contract, and then sent a payment to a
  new address together with another call. That call got `nonce_too_high`. Release 4 took it.
- **Cause:** The payment's estimate waits for the first call's block, which may create the recipient. The book waits
  only 3 s for its nonce.
- **Fix:** If a send gets `nonce_too_high` while its gateway holds a trial of that sender, it is forwarded once more when
  the trial's block is shown. An upper bound in place of the estimate would not do: only 16 million gas is safe, and that
  is `underpriced`.
- **What is left:** The refusal stands if the block is over 8 s away, since a wallet that has timed out might pay twice.
  It also does if another gateway holds the estimate.
- **Cost:** A send whose gap is never filled can wait up to 8 s longer for its refusal.
- **Test:** `TestAnEstimateDoesNotOutlastTheWaitForItsNonce`. `TestASendOutlastsAnEstimateThatWaitsForALongSlot` is
  expected to fail.
