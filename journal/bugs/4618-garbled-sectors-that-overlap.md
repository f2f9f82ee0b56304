# 4618. A block is not mended if garbled sectors overlap in most of its copies

- **State:** fixed
- **Found by:** an independent check's random damage, with garbage in place of zeros
- **How it showed:** A chain stayed down after sectors of all four copies of about half of its blocks were garbled.
- **Cause:** Where the copies had no majority, `store.Combine` took one copy for the whole stretch. Zeros show where a copy's damage ends, and garbage does not.
- **Fix:** If the votes fail, the copies are spliced. Bytes are settled wherever two copies agree. Each gap between them takes one copy, or changes copies at
  sector boundaries, the likeliest choices first. `disk.Remains` tells where a page begins, and the edges of the damage show the other disks' boundaries.
  The checksum chooses, and the block's hash must still prove the result. The search is bounded, which leaves [bug 4670](4670-many-sectors-that-each-survive-once.md).
  Of 50,000 new seeds of the test's random damage, the votes alone lost 5,808 records, and splicing loses 2.
  The first version did not know the boundaries and tried every place. It lost 83 of 3,000, mostly because a number's zeros agreed with a lost sector and split the gaps.
  The next made `recover` take 36 s for 18 damaged blocks on two shared cores, since it searched for records that were intact on another disk.
  Those are now skipped, and it took 2 s for 14. The check's random damage was then mended in 2 of 2 runs, one by the nodes and one by `recover`.
- **Cost:** Up to 8,192 more checksums for each combination of copies that the votes do not mend. Two more bytes for each record in `block-remains`, which release 6 does not have.
- **Test:** `TestGarbledSectorsThatOverlapAreMended`, `TestRandomSectorDamageIsMendedIfEachByteSurvives`, `TestABlockIsMendedIfTwoDisksGarbleEveryOtherSector`,
  `TestTheSearchAmongCopiesIsBoundedAndReturnsOnlyAMatch`
