# 1103. Three fault tests allow more than they should

- **State:** fixed
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), by reading
- **Cause:** Each was changed after it had failed, and by more than that failure called for.
  - `wasSplit` in the simulation of whole nodes counts a partition until all nodes are ready again. So beside other faults, a short
    one excuses a missed leg. Nor does it ask on which side the sequencers were. The script that excuses nothing stops 3 s short of
    G28's limit.
  - While followers share the work, `playAllPaused` excuses every request that was in flight and unsigned.
    [Bug 18](018-paused-leader-signs-for-sealed-blocks.md) concerns only those that the leader had decided.
  - If the nodes have the race detector, `TestInOverloadTheFloodIsRefusedAndOthersAreServed` passes with a queue that never refuses.
    That is how `make test` runs it on eight cores or more.
- **Fix:** `wasSplit` counts a partition until it heals, and only with most members inside and most sequencers outside. The script's
  last 3 s are for the reconnection, which G28's limit includes. A pause excuses only the sequence numbers that the leader had given
  and not yet signed. `make test` also runs the test of overload without the race detector.
- **What the stricter judges showed:** Nothing new. 150 seeds that only pause all sequencers, while followers deliver, broke 299
  promises, and the leader had decided each. 39 seeds that only split a chain, for 0.05 to 4 s less than G28's limit or 25 s, broke none.
- **Test:** `TestAPauseExcusesNoPromiseThatWasStillUndecided`
