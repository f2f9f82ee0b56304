# 1532. The simulation's judge reads for so long that the record is pruned meanwhile

- **State:** fixed
- **Found by:** seed 10924013807886 of the simulation of whole nodes, at `bdc85cd9`
- **How it showed:** A member answered `pruned` for settlement block 1. The answer was right.
- **Cause:** The story had only 20 s of settlement blocks, but a long stop had given each chain 1,000 blocks. The judge read
  those first, one at a time and partly from a distant node. That took 113 s, which is longer than the look-back.
- **Fix:** The judge reads the record first, with the hashes of all chains' blocks, and the chains afterwards. It still
  demands every settlement block of every member and oracle, and has no new excuse.
- **Cost:** A few more calls in each seed.
- **Test:** None, since the judge is itself the test. That seed passes at that commit with only this change.
