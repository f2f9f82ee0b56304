# 186. A disk stall on a chain that prunes freezes its whole HTTP port

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** During a stall, a few polls for receipts left even `/healthz` unanswered.
- **Cause:** As in bug 111: the history held its lock while pruning waited for the disk, and readers waited for the lock
  while they held the port's few turns.
- **Fix:** The files are pruned after the lock is released.
- **Cost:** none
- **Test:** `TestTheHistoryIsNotLockedWhilePruningWaitsForTheDisk`, which fails without the fix. The tester's script now
  passes.
