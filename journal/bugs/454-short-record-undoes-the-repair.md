# 454. A member with a short record makes damaged members give up the blocks that would repair them

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 442
- **How it showed:** Two pruned members had one bad bit each. The third still had block 1, and a record that ended at
  block 39 of 438. All three went back to block 39, and stayed there.
- **Cause:** A member without a state took any record that began at block 1, however short, and set its own blocks
  aside.
- **Fix:** It takes only a record that reaches as far as its own blocks, and otherwise asks that peer for the damaged
  ones.
- **Cost:** A damaged member or oracle whose blocks go beyond all the others' records waits until those have caught up.
- **Test:** `TestBlocksWithoutAStateDoNotGiveWayToAShorterRecord`, which fails without the fix.
