# 1103. Three fault tests allow more than they should

- **State:** partly fixed
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), by reading
- **Cause:** Each was changed after it had failed, and by more than that failure called for.
  - `wasSplit` in the simulation of whole nodes counts a partition until all nodes are ready again. So beside other faults, a short
    one excuses a missed leg. Nor does it ask on which side the sequencers were. The script that excuses nothing stops 3 s short of
    G28's limit.
  - While followers share the work, `playAllPaused` excuses every request that was in flight and unsigned.
    [Bug 18](018-paused-leader-signs-for-sealed-blocks.md) concerns only those that the leader had decided.
  - If the nodes have the race detector, `TestInOverloadTheFloodIsRefusedAndOthersAreServed` passes with a queue that never refuses.
    That is how `make test` runs it on eight cores or more.
- **Fix:** `make test` also runs the test of overload without the race detector.
- **Not tried:** Counting a partition until it heals, and only with most sequencers outside. Excusing only the sequence numbers
  that a book had given at the pause.
- **Test:** none
- **Known issue:** The first two could miss a fault. We know of none that they hide.
