# 426. A wallet's repeat of an honored payment gets "nonce too low" once its block is pruned

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `retain_mib = 1`, 1,113 repeats of payments that had been honored 15 to 60 s earlier got
  `nonce_too_low`, against G6.
- **Cause:** The leader returned the old promise, but the gateway took the chain's null receipt (bug 143) as proof that
  the leg had missed its block, and asked for a new promise.
- **Fix:** After a null receipt, the gateway checks that the chain still holds the promised block. If not, an oracle's
  verdict decides. Once the leader has forgotten the promise too, no block is known, and bug 143 applies.
- **Cost:** The resend of a transaction whose promise broke makes one more call to the chain.
- **Test:** `TestARepeatIsAlreadyKnownEvenAfterTheChainHasPrunedItsBlock`, which fails without the fix. The tester's
  script now passes.
