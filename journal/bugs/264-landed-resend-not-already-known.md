# 264. While its chain is paused, the resend of a payment that is in a block is reported as refused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** 80 s after the payment had landed, a wallet's resend got `chain_lagging`, and `keelhaul send --tx`
  exited with 1.
- **Cause:** The gateway and both clients look a transaction up on its chain only after `nonce_too_low`, and the book
  gave other reasons first.
- **Fix:** The book refuses a request with `nonce_too_low` if a final block has used the nonce of any of its legs,
  whatever else is wrong with it.
- **Cost:** A refusal looks up each leg's account. The same requests are refused as before, so the rules keep their
  version.
- **Test:** `TestASpentNonceIsNamedBeforeOtherReasons`, which fails without the fix. The tester's script now passes.
