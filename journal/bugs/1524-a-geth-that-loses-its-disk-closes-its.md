# 1524. A geth that loses its disk closes its chain for long

- **State:** fixed
- **Found by:** a review of the journal
- **How it showed:** It is fed every block again, which takes about a third of the chain's age. Without a standby the
  chain is closed meanwhile, and its open promises break and are paid.
- **Cause:** Only blocks are copied, and never geth's state.
- **Fix:** The node, each member and each backup keep a recent copy of the engine's state, from which a lost engine is
  [rebuilt](../evm-for-ever.md).
- **Cost:** That engine lacks the blocks before the copy. The import takes longer as the state grows.
- **Test:** `TestAChainThatHasPrunedKeepsItsContracts`, `TestAnEngineGoesOnFromACopy`.
