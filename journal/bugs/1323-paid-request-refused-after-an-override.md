# 1323. After an override, the repeat of a final request was refused

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It got `chain_lagging` or `block_full`, as if it had not been paid.
- **Cause:** The book lacks a chain's accounts until that reopens, and refused as if the nonces were free.
- **Fix:** The book says that it does not know the nonces, and [the resolver](../resolver.md) asks the chain.
- **Cost:** If no node can tell, the answer is `unavailable`, or `outcome_unknown` for a wallet.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`
