# 1507. Two processes under one node's name can give a position twice

- **State:** fixed
- **Found by:** an independent reading of G4's limits, at `16cebb7f`
- **How it showed:** In a test, a process made a majority although a later one with its name had become trusted.
- **Cause:** A replica believed any incarnation of a peer that called itself trusted. So each process could be in
  another majority.
- **Fix:** Only the process with the latest recovery barrier holds a name. Envelopes spread the holders ahead of that
  barrier. Replicas ignore the Raft messages, permits and log ends of an earlier process, which stops once it hears of
  its successor. `internal/platform/raftlog/voting/holders.go` has the argument. In a first version, the simulation's late
  messages of a dead process took the name from the live one.
- **Cost:** Two numbers in each envelope, and up to a round trip before a restarted replica gets its barrier. A process
  of release 4 is not checked.
- **Test:** `TestAProcessCountsNoMoreOnceAnotherHasItsName`, which failed before. `TestStormsWithVoidPositions` has the
  late messages.
