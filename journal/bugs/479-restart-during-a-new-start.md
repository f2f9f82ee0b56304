# 479. A restart during a record's new start drops the blocks that were already copied

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 420
- **How it showed:** An oracle was killed while it copied its salvaged blocks, from block 11 on. Its record then started
  at block 75, and it answered `pruned` for 468 honored promises that no other node had.
- **Cause:** The next start took the first block that had not been copied for another damaged one.
- **Fix:** A record without a state goes on with the salvaged blocks that continue it.
- **Cost:** none
- **Test:** `TestANewStartBeyondDamageGoesOnAfterACrash`, which fails without the fix. The tester's script passes.
