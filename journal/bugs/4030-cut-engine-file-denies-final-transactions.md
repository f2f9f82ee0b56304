# 4030. With a cut or unreadable file at the engine, a final payment is said to have missed its block

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 20 of 20 final payments had a null receipt, and `eth_getTransactionByHash` said `promise_broken`.
- **Cause:** As in 4001. The node then passed on the engine's null, although its own log had the block.
- **Fix:** As in 4001. And the node's own index now says which block has a hash. The engine only renders that block, and has an error, never a null,
  if it cannot read it.
- **Cost:** None beyond 4001's.
- **Test:** `TestEachDamagedSectorOfAnEngineGivesARightAnswerOrAnErrorAndIsRepaired`.
