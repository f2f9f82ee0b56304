# 478. A member gives up its old blocks while the others are still repairing

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 442
- **How it showed:** The members' records were damaged in blocks 10, 20 and 100, and two disks were slow. The third
  member started anew at block 101 after 20 s, although the others had block 100 and were on their way to it. It
  answered `pruned` for 495 honored promises.
- **Cause:** A fetch counted as fruitless if the member's own record did not grow.
- **Fix:** It counts only if no member's record has grown. A member without a state now says where its stored blocks
  end.
- **Cost:** A record stream from a member that has blocks without a state has a seventh number in its header. Earlier
  versions fail on it, and ask another member, but such a stream has no blocks anyway.
- **Test:** `TestADamagedBlockIsGivenUpOnlyWhileNoRecordGrows` and `TestAStoreWithoutAStateSaysWhereItsBlocksEnd`, which
  test the new count and the new number. The tester's script passes.
