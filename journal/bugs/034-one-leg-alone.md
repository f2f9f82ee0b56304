# 34. Whoever holds a bundle can land one leg alone, or make itself the beneficiary

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it. A counterparty sends one leg alone, the bundle gets `nonce_too_low`, and
  no penalty is due.
- **Cause:** A leg is an ordinary signed Ethereum transaction, and nothing in it said that it belongs to a bundle. A node
  gets the same bytes from a wallet that means a plain transfer, so no rule at the nodes alone could tell them apart.
- **Fix:** A leg names its bundle and the terms in its access list, and the book refuses it anywhere else. Both clients
  [bind](../../docs/api.md#bound-bundles) the bundles that they sign. This file used to say that a fix needs a new kind of
  transaction, which was wrong. A leg that its signer has not bound can still be sent alone, as any transaction can.
- **Cost:** 4,300 gas and 57 bytes for each bound leg
- **Test:** `TestTheHolderOfABundleCannotLandOneLegAlone`
