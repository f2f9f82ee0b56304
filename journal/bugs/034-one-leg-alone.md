# 34. Whoever holds a bundle can land one leg alone, or make itself the beneficiary

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it. A counterparty sends one leg alone, the bundle gets `nonce_too_low`, and
  no penalty is due.
- **Cause:** A leg is an ordinary signed Ethereum transaction, and nothing in it says that it belongs to a bundle.
- **Fix:** None is possible with these transactions. The same bytes are a valid request by themselves, which wallets
  rely on (G43), and the leg may arrive before anyone has seen the bundle. A signature over the bundle would not help,
  because the holder leaves it out. The remedy is a new kind of transaction that commits to its bundle, which is a new
  feature. No receipt is broken: the bundle never gets one, and [security.md](../../docs/security.md#not-defended) names
  this limit.
- **Cost:** none
- **Test:** `TestTheHolderOfABundleCannotLandOneLegAlone` is expected to fail.
- **Known issue:** Whoever holds a bundle's transactions can get one of them included alone, or add a first leg and
  become the beneficiary. Give signed legs only to parties that you trust.
