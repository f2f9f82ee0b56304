# 206. Lookups of promised transactions hold up a WebSocket's sends until the next block

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After 140 calls of `eth_getTransactionByHash`, the next send on that WebSocket waited for a block.
- **Cause:** Since the fix of bug 12 such a lookup waits for its block, and kept one of the 128 places for running
  methods meanwhile. When none is free, the WebSocket is not read.
- **Fix:** At first, up to 256 lookups that waited gave up their places. Since bug 359, each method has places of its
  own.
- **Cost:** See bug 359.
- **Test:** `TestCallsThatWaitHoldUpNoOtherMethod`, which fails without the fix. The tester's script now passes.
