# 1559. A promise that was pruned looked like none

- **State:** fixed
- **Found by:** a review of the documented limits
- **How it showed:** `keelhaul_getTransactionStatus` gave null for a transaction that was final.
- **Cause:** The record was taken to hold every promise.
- **Fix:** Unless it does, [the resolver](../resolver.md) asks every chain, and says `pruned`, with the block, if one has
  the transaction.
- **Cost:** On such a network, an unknown hash is `unavailable` while a chain is silent.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`
