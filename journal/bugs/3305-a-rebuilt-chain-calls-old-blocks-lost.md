# 3305. A chain that has rebuilt after a split calls two old blocks lost

- **State:** fixed
- **Found by:** seed 71811813257764 of the whole nodes, on a907a6c6. It repeats.
- **How it showed:** Ferrow and its standby were split from 17.6 to 34.7 s. Ferrow could not fetch block 134 from its twin, and rebuilt at block 166. Six seconds later, five reads of
  blocks 83 and 84 got `lost`. The judge reported nothing else.
- **Cause:** By reading. That network keeps blocks for 5 s, so the members had long pruned those two. The rebuilt node lacked them without having pruned them itself, and every member
  denied having them, which is what `lost` means. But `pruned` would be the more useful answer.
- **Fix:** A node whose repair is denied asks the members how far they have pruned, and calls only later blocks lost. That came with the work on old disks. The seed shows the bug only with
  the code of a907a6c6, so it could not be played again.
- **Cost:** none
- **Test:** `TestWhatTheMembersHavePrunedIsNotLostToAnOldDisk`
