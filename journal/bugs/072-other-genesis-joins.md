# 72. A sequencer with a stale genesis.json joins unnoticed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** It computed other penalties, and settlement recorded those in place of 277 receipts that clients
  held.
- **Cause:** The genesis was compared only with the node's own disk, which an empty disk passes.
- **Fix:** The hash of the genesis is part of the protocol name in every TLS handshake between nodes. The dialling node
  logs which file to compare.
- **Cost:** The wire version is 7.
- **Test:** `TestNodesWithDifferentGenesisFilesRefuseEachOther`, which fails without the fix. The tester's script now
  passes.
