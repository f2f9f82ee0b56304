# 455. Members that repair each other slowly after a power cut drop the last blocks of their logs

- **State:** open
- **Found by:** an independent tester, who attacked the fix of bug 442
- **How it showed:** Each member had one bad bit, and the power was cut. With slowed writes, the members repaired each
  other, but stayed at block 426 of 430. One more restart of a member ended that, and nothing was lost. Before the fixes
  of bugs 420 and 442, no restart helped.
- **Cause:** From reading the code: the log is replayed while the record is still short, and a block that is not the
  next is dropped, to be fetched later. But no member's record has these blocks.
- **Fix:** None was tried. A member could replay its log again after a repair.
- **Cost:** none
- **Test:** `TestABlockOfTheLogIsKeptUntilTheRecordReachesIt` is expected to fail.
- **Known issue:** If every member's record is damaged at a power cut, and their repair of each other takes over a
  second, settlement can stay a few blocks short, and serves nothing. Restart one member.
