# 992. A rebuilt node of a chain denies final transactions

- **State:** fixed
- **Found by:** the script that bug 991 added to the simulation
- **How it showed:** After a split, a standby rebuilt its state. It then answered `null` for the hash of a final
  transaction.
- **Cause:** The node copies its twin's index of pruned transactions once. That left out the blocks which the twin still
  had, and which this node pruned without having fetched them.
- **Fix:** The twin also sends tables of its retained final blocks.
- **Cost:** The twin reads and sorts its retained hashes once for each rebuild.
- **Test:** `TestSeeds`, with seed 8.
