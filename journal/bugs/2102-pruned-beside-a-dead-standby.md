# 2102. A pruned block beside a dead standby reads as a silent chain

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** The answer was "the node of ferrow does not answer", although one node had answered `pruned`.
- **Cause:** The text was written for a chain with one node.
- **Fix:** The text says that one node is silent, and that the other may have pruned the block. The reason stays
  `unavailable`, since the silent node may have it.
- **Cost:** none
- **Test:** `TestAPrunedBlockBesideADeadStandbyIsNotBlamedOnTheWholeChain`, which failed before.
