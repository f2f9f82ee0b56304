# 1407. Downloads took no turns

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** One address made a gateway and a member spend a core each, with a limit of half.
- **Cause:** A gateway relayed downloads with no task, and the work of reads and writes falls between turns.
- **Fix:** The relay is a task, and each byte that a task moves is charged to its turn as a nanosecond.
- **Cost:** Downloads move at most about 1 GB a second for each core of the public share, and half that through a
  gateway.
- **Test:** `TestMovingBytesCountsTowardsTheShare`
