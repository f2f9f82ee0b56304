# 4616. `remove-chain` counts the ether that a contract has passed on as that contract's

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4613, which had caused it
- **How it showed:** A user had passed 500 ether through a contract, on a chain with 2,400 idle accounts. The command said that the chain showed more than it
  was given. With `--abandon`, it would have stated that ether for the contract, and cut all true balances.
- **Cause:** At a later block than its own, the command took a nonce above 0 for a first signature. A contract has the nonce 1, and the code of an empty one was
  not read.
- **Fix:** The nonce counts only in the check of an open chain, which moves nothing, and only for an address without code. The balances that move never rest on it,
  since a creation can also leave a nonce and no code.
- **Cost:** None.
- **Test:** `TestALeavingChainIsReadAlthoughItsStateIsPrunedMeanwhile`
