# 4745. The simulation's judge of a surety reads blocks that its world has pruned

- **State:** fixed
- **Found by:** seed 78 of the simulation of whole nodes
- **How it showed:** After a story of 373 blocks in a world that prunes, the judge failed with "settlement-2 does not give the actions of settlement block 1: pruned". The member was right.
- **Cause:** The judge read the whole record at the end. That works only while a story is shorter than the look-back.
- **Fix:** In such a world it reads the same blocks each time that the network has settled. Its rules are unchanged.
- **Cost:** None.
- **Test:** That seed failed twice before the fix, and passes with it.
