# 19. Promises are born broken after a leader dies in a stall, or all die

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** All disks stalled for 4 s, and the leader was killed after 3 s. Repeats then got receipts for
  sealed blocks.
- **Cause:** A successor had to assume that a dead leader had signed every entry that it left.
- **Fix:** Permits prove which entries a dead leader cannot have decided, and the successor places those anew. That
  closes a death in a stall, except in its first moments. Permits are lost when a majority dies (bug 225);
  [permits.md](../permits.md) says why that case cannot be closed, and why we did not keep chains that wait for the
  sequencers, which passed this bug's test.
- **Cost:** That of bug 16.
- **Test:** `TestWhatADeadLeaderHadNoPermitForIsPlacedAnew`, which fails without the fix. `TestStalls` now allows no
  broken promise if the leader dies 10 ms or more into a stall. `TestTheDeathOfAllSequencersBreaksPromisesInFlight` is
  expected to fail. The tester's script now passes.
- **Known issue:** When all sequencers die at once, or the leader dies at the very moment at which all disks stall,
  requests in flight can get promises for blocks that have sealed. They are paid.
