# 102. The refusal of a bundle names a nonce or a price with which the next request is refused again

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Nonces 0 and 2 from a new account got `expectedNonce` 1. Legs to two busy recipients got the
  `minGasPrice` of the first.
- **Cause:** The nonce counted the refused request's own legs, and the check of prices stopped at the first leg that
  failed.
- **Fix:** `expectedNonce` is the pending nonce, and the message names the leg. Prices are checked after all legs are
  planned, and the refusal names a price that is enough for every leg on its chain.
- **Cost:** A new field in the wire format, and a change of the book's rules.
- **Test:** `TestTheNonceInABundlesRefusalDoesNotCountItsOwnLegs` and `TestThePriceInABundlesRefusalAdmitsTheBundle`,
  which fail without the fix. The tester's script now passes.
