# 203. After a lost connection to a chain, a block filter skips blocks and no call fails

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Four successful polls reported the blocks 3, 4, 7, 8, 9 and 10.
- **Cause:** The fix of bug 98 sends every call between nodes again, but `eth_getFilterChanges` reports each block only
  once.
- **Fix:** That call and `eth_uninstallFilter` are never repeated (`jsonrpc.WithoutRepeats`). The client gets
  an error (see bug 424), and so knows that it may have missed blocks, as after a lost answer from an Ethereum node.
- **Cost:** These two calls can fail when a burst evicts their new connection.
- **Test:** `TestAFilterGivesEachBlockOnceThroughAFault`. The first test, of a relayed poll, went with the nodes of release 4.
