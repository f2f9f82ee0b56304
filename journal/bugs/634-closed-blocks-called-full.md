# 634. Blocks that close during a wait are called full

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Under faults, 7 of 135 bundles got `block_full` for blocks that were 1% full.
- **Cause:** The end of a wait did not tell closed blocks from full ones.
- **Fix:** The reason is `unavailable`, as for any wait that ends in vain.
- **Cost:** none
- **Test:** `TestMaxBlocksAheadCountsFromTheArrival`.
