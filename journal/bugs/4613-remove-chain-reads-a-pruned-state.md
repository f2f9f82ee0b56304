# 4613. `remove-chain` cannot move the balances of an EVM chain with many accounts

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a test whose chain had pruned the state of the block that the command had reached, the command failed after 30 s. With enough
  accounts that happens at each try, and a closed chain's balances stay where nobody can spend them.
- **Cause:** It asks the chain about each address that has never signed, all at one block, and an engine keeps the state of only its latest blocks.
- **Fix:** Once that block is pruned, it asks at the last final one. Nothing differs there on a closed chain. In the check of an open one, an address that
  has signed meanwhile counts with the balance that the command has derived.
- **Cost:** None.
- **Test:** `TestALeavingChainIsReadAlthoughItsStateIsPrunedMeanwhile`
