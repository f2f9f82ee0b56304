# 1732. On a slightly quick chain, a wallet's transaction had fewer than 8 blocks

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With slots of 1,900 ms, it got `block_full` although the sixth block had room.
- **Cause:** The gateway dropped its choice for every quick chain, and the book then took the default.
- **Fix:** It drops the choice only where the default is no less. The book gives a bundle that names its last block all 8 on
  each chain.
- **Cost:** none
- **Test:** `TestAQuickChainGivesAWalletAllItsBlocks`
