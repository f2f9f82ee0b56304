# 3305. A chain that has rebuilt after a split calls two old blocks lost

- **State:** open
- **Kind:** missed answer
- **Known issue:** Once, in the simulation, a chain's node rebuilt after a split from its standby, and then answered `lost` for two blocks that the others had probably pruned (G28).
- **No test:** Its seed shows it only with the code of a907a6c6.
- **Found by:** seed 71811813257764 of the whole nodes, on a907a6c6. It repeats.
- **How it showed:** Ferrow and its standby were split from 17.6 to 34.7 s. Ferrow could not fetch block 134 from its twin, and rebuilt at block 166. Six seconds later, five reads of
  blocks 83 and 84 got `lost`. The judge reported nothing else.
- **Cause:** By reading. That network keeps blocks for 5 s, so the members had long pruned those two. The rebuilt node lacked them without having pruned them itself, and every member
  denied having them, which is what `lost` means. But `pruned` would be the more useful answer.
- **Fix:** None was tried. A member's denial could say that it has pruned the block.
