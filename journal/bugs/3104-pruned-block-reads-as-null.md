# 3104. A pruned block reads as null by its hash

- **State:** fixed
- **Found by:** an independent check of results and pruning
- **How it showed:** Once an EVM chain's engine had deleted a final block's header, `eth_getBlockByHash` and the other methods that take that hash answered null, as after a reorg.
  A call, a balance or logs at that hash were `malformed`. By its number, the block was `pruned`. A simulated chain asks the same index.
- **Cause:** The node's index must confirm the engine's null, and the index of pruned blocks had only their transactions.
- **Fix:** It has each block's hash too, for 12 bytes a block. Blocks that an earlier release has indexed stay unknown by their hashes.
- **Test:** `TestAPrunedBlockIsFoundByItsHash`.
