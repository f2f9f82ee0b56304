# 820. An interrupted change of the chains cannot be finished on a local network

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A network was stopped while one chain was in the record without a node, and another had left but
  still had its node. `keelhaul up` never finished, and both commands refused to run until it had. Also, an `add-chain`
  that died just before it started the node was refused as a duplicate when it was repeated.
- **Cause:** `up` waited for every chain to accept, and for every node to be ready. `add-chain` took an entry in
  `network.toml` as proof that it was done.
- **Fix:** `up` waits neither for a chain without a node, nor for a node without a chain. A local `add-chain` is done
  only once `cluster.json` has the node.
- **Cost:** none. No election waits for a chain that has no node in `network.toml`.
- **Test:** `TestALocalNetworkStartsAfterInterruptedChangesOfItsChains`,
  `TestARollupJoinsChangesAndLeavesAndNoOtherIsRefused`
