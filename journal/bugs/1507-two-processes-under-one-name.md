# 1507. Two processes under one node's name can give a position twice

- **State:** open
- **Found by:** an independent reading of G4's limits, at `16cebb7f`
- **How it showed:** In a test, a process makes a majority although a later one with its name has become trusted.
- **Cause:** A replica believes any incarnation of a peer that calls itself trusted. So each process can be in another majority.
- **Tried:** Nothing in code. The plan is that envelopes carry each name's latest recovery barrier, and that a process with an earlier
  one is ignored and stops. To remember only the incarnations that a replica has heard is not enough, since it can acknowledge the
  barrier of a process that it has never heard.
- **Test:** `TestAProcessCountsNoMoreOnceAnotherHasItsName`, which is expected to fail.
