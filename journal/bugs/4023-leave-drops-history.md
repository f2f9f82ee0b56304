# 4023. `keelhaul leave` drops the blocks, receipts and logs of a joined chain that has pruned nothing

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** On geth, a receipt that the chain had just served was null.
- **Cause:** The new engine started from the latest copy of the state. A chain that had pruned lost all that it still served before that copy in the
  same way.
- **Fix:** The engine starts from the state that the chain has brought, in the configuration or the backup. If blocks are pruned, it starts as a copy
  of the node's own engine. The command names the first block with receipts.
- **Cost:** `leave` executes every block, or copies the engine's database.
- **Test:** `TestAChainLeavesWithExactlyItsFinalBlocks`, `TestAChainThatHasPrunedLeavesWithWhatItServes`.
