# 249. A promised leg of a bundle gets "nonce too low" when a wallet sends it again

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The error advised a look-up and then the next nonce. Before the fix of that look-up (bug 12),
  following the advice paid twice.
- **Cause:** The leader finds a repeat only among promises of one transaction, and the gateway then asked the chain only
  for a receipt, which an open leg does not have.
- **Fix:** The gateway also asks the chain for the leg's block, and answers `already_known`. Once that block is due, it
  waits to see the leg in it. In the moment before a leg reaches its chain, the answer is still `nonce_too_low`, with
  its advice to look the transaction up.
- **Cost:** `nonce_too_low` takes two more reads from the chain.
- **Test:** `TestAPromisedLegOfABundleIsAlreadyKnown`, which fails without the fix. The tester's script now passes.
