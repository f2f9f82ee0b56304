# 1773. `remove-chain` hung if the chain's node died during the removal

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After 240 s it had printed nothing, and the closed chain's ether was frozen.
- **Cause:** Every answer of the oracle renewed the follower's patience, even one with the same final block.
- **Fix:** Only a new block does. The command fails after 150 s, and says that the chain may be down.
- **Test:** `TestAFollowerGivesUpOnAChainThatMakesNoBlocks`
