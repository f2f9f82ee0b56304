# 122. A follower whose disk stalls grows without bound

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Its memory rose by 13 MiB a second.
- **Cause:** The leader started one catch-up after another, each from the commit index that the follower had raised in
  memory.
- **Fix:** A leader sends no old entries to a follower that has yet to write the last ones. Also, a replica of either
  log takes no more entries from a leader while 32 MiB wait for its disk, and a leading sequencer proposes no more
  requests.
- **Cost:** none
- **Test:** `TestAFollowerWhoseDiskStallsTakesOnlySoManyEntries` and
  `TestALeaderSendsNoOldEntriesToAFollowerThatHasYetToWriteTheLastOnes`, which fail without the fix. The tester's script
  now passes: 205 to 206 MiB in 90 s.
