# 462. A damaged disk of a lost history keeps that history's fingerprints

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a unit test, a disk of a lost history was damaged before the block at which the histories part.
  It caught up with members that had pruned that far, and then contradicted a true block. Such a member would stop a
  chain or a member that has a true old disk, and confirm a lost one.
- **Cause:** The members confirmed the last block before the damage, so the node kept all its fingerprints, also those
  of later blocks.
- **Fix:** A node that gives up its record forgets its fingerprints if they go beyond the block that was confirmed.
- **Cost:** A node with a damaged record of the true history forgets them too, if no member has the damaged block.
- **Test:** `TestTheBlocksOfALostHistoryBeyondDamageAreNeitherServedNorRemembered`, which fails without the fix.
