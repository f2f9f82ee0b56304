# 34. Whoever holds a bundle can land one leg alone, or make itself the beneficiary

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it. A counterparty sends one leg alone, the bundle gets `nonce_too_low`, and
  no penalty is due.
- **Cause:** A leg is an ordinary signed Ethereum transaction, and nothing in it says that it belongs to a bundle.
- **Fix:** None is possible with these transactions, so there was nothing to try in code.
  - Take two runs. In one, a wallet signs a transfer and sends it. In the other, it signs the same transfer as a leg,
    and the counterparty sends that leg alone, before any node has seen the bundle. Every node gets the same bytes in
    both runs. The first must be admitted (G43), so the second is.
  - The beneficiary is the same case. A bundle that the signers meant, and one that a holder has put together from their
    legs, can be the same bytes.
  - Remembering the legs of bundles, to refuse them alone, helps only if the bundle came first. It then has its promise,
    and the leg is refused already. If it was refused, it must reserve nothing (G10). A signature over the bundle does
    not help either, because the holder leaves it out.
  - So the leg itself must name its bundle, which is a new kind of transaction and a new feature. No receipt is broken:
    the bundle never gets one, and [security.md](../../docs/security.md#not-defended) names this limit.
- **Cost:** none
- **Test:** `TestTheHolderOfABundleCannotLandOneLegAlone` is expected to fail.
- **Known issue:** Whoever holds a bundle's transactions can get one of them included alone, or add a first leg and
  become the beneficiary. Give signed legs only to parties that you trust.
