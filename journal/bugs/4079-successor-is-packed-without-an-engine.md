# 4079. `keelhaul pack` ships a successor's EVM chain without its engine

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With an older `chains.json` in the configuration, the tar file had the node and no engine.
- **Cause:** A successor's list of chains has version 0, so the predecessor's file outranked it. `pack` took a chain that it did not know for one
  without an engine.
- **Fix:** `chains.json` names its genesis, and another's is ignored, as is a successor's file of release 6 that adds no chain. `recover` writes the
  file anew. `pack` asks settlement about a chain that it does not know, and otherwise refuses.
- **Cost:** One more field in `chains.json`, which release 6 ignores.
- **Test:** `TestAPredecessorsListOfChainsHidesNoChainOfASuccessor`.
