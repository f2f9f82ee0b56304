# 455. Members that repair each other slowly after a power cut drop the last blocks of their logs

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 442
- **How it showed:** Each member had one bad bit, and the power was cut. With slowed writes, the members repaired each
  other, but stayed at block 426 of 430. One more restart of a member ended that, and nothing was lost. Before the fixes
  of bugs 420 and 442, no restart helped.
- **Cause:** From reading the code: the log is replayed while the record is still short, and a block that is not the
  next is dropped, to be fetched later. But no member's record has these blocks.
- **Fix:** A member keeps the newest 64 blocks that its log has given too early, and adds them once its record reaches
  them. A power cut can take at most about 40 from a record. A block that came during a fetch, while the queue was full,
  was dropped too, and is now kept in the same way.
- **Cost:** A member that is far behind holds up to 64 blocks in memory, which is about 400 MB at full load.
- **Test:** `TestABlockOfTheLogIsKeptUntilTheRecordReachesIt`, which fails without the fix, and
  `TestOnlyTheNewestEarlyBlocksAreKept`. On real processes, three members whose records had lost their last 15 blocks,
  and whose repair took 20 s, got those blocks back.
