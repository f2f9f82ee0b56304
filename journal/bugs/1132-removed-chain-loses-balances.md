# 1132. A removed chain's balances are lost

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it would show:** `remove-chain` succeeds, and all ether on that chain is gone.
- **Cause:** Nothing could move ether from a chain to a user's balance in the ledger.
- **Fix:** From release 4 on, a chain of a public network leaves only once its balances have moved there.
  [The journal](../conservation.md) has the alternatives.
- **Test:** `TestAChainLeavesOnlyOnceItsBalancesAreInTheLedger`, `TestAPublicNetworkNeitherMakesNorLosesEther`.
