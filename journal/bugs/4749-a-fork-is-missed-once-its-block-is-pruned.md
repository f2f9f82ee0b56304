# 4749. `backup` hides a fork, and `status` misses it once the members have pruned the noted block

- **State:** fixed
- **Found by:** an independent check, on real processes, before any release had the fault
- **How it showed:** After a rollback of all hosts, `backup` exited with 0. Once the members had pruned that number, `status` was green, and overwrote `seen.json`, although the oracles still had the block.
- **Cause:** The fix of bug 4735 took `pruned` for agreement, and `backup` dropped the problem.
- **Fix:** The oracles are asked for a block that the members have pruned. A denial is remembered in `seen.json` until the block is seen again, `recover` heeds it, and `backup` fails. A fork
  still goes unnoticed if neither command runs before the oracles have pruned the block too.
- **Cost:** None.
- **Test:** `TestStatusNoticesThatEveryDiskAndAnchorHasGoneBack` has those cases. Only the check's script was seen to fail before.
