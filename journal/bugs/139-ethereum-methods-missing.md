# 139. Standard Ethereum reads that need no EVM do not exist at /chain/NAME

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** viem's reads of a block's transaction count, a transaction by position, a block's receipts and a
  block filter failed with "the method does not exist here".
- **Cause:** Neither the chain nor the gateway's list of relayed methods had them.
- **Fix:** The chain serves them, with the other filter methods, `eth_getStorageAt`, `eth_createAccessList` and
  `net_listening`. Filters live at the chain, so they work through any gateway.
- **Cost:** A chain keeps up to 65,536 filters in memory.
- **Test:** `TestABlocksTransactionsCanBeReadByPosition` and `TestABlockFilterReportsEachNewBlockOnce`, which fail
  without the fix. The tester's script now passes.
