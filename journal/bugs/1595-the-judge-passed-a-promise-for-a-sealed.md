# 1595. The judge passed a promise for a sealed block if most sequencers died in a stall

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** `diedInStall` was added so that one seed passed.
- **Cause:** A chain sealed by its clock while the sequencers' disks stalled.
- **Fix:** `diedInStall` is gone, and [blocks wait for the log](../one-rule-for-sealing.md). A death excuses a miss only
  if it began before the seal and outlasted that wait. An independent check has read the present judge.
- **Cost:** none
- **Test:** `TestSeeds`
