# 3230. A successor tells clients to wait for a chain that had been removed

- **State:** fixed
- **Found by:** reading the other uses of `removedAt`, after [3125](3125-removed-chain-holds-up-open-promises.md)
- **How it showed:** In a successor's book, an expired request for such a chain got `chain_lagging`, and a query for a nonce got `unavailable`. Both ask for
  another try. The true answers are `pruned` and `unknown_chain`.
- **Cause:** The book drops a chain 70 s after `removedAt`, which in a successor is the predecessor's height. Until then it waited for the chain's accounts.
- **Fix:** From release 6 on, the book drops at once a chain that has left in the network's own genesis. No other code compares `removedAt` with a height,
  and `closedAt` is set anew for a chain that is still leaving. Two messages of `remove-chain` printed the predecessor's heights, and now name none.
- **Test:** `TestASuccessorAsksNobodyToWaitForAChainThatHadLeft`
