# 206. Lookups of promised transactions hold up a WebSocket's sends until the next block

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After 140 calls of `eth_getTransactionByHash`, the next send on that WebSocket waited for a block.
- **Cause:** Since the fix of bug 12 such a lookup waits for its block, and kept one of the 128 places for running
  methods meanwhile. When none is free, the WebSocket is not read.
- **Fix:** A lookup that waits gives up its place (`jsonrpc.StandAside`). Up to 256 may do so on one connection, beyond
  which the client is slowed as before.
- **Cost:** A connection may have three times as many methods under way. Their memory is charged to it.
- **Test:** `TestMethodsThatStandAsideHoldUpNoLaterCall`, which fails without the fix. The tester's script now passes.
