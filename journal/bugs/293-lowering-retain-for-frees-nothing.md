# 293. Lowering `retain_for` erases old blocks and frees none of their space

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A chain pruned 400 MiB of blocks, and kept their files as `.spare` files.
- **Cause:** As in bug 269, whose fix covered only `retain_mib`: a log kept twice as many files for reuse as it had just
  pruned.
- **Fix:** A log keeps at most twice as many files as it has needed since its last prune or its start, plus one, or else
  three.
- **Cost:** Soon after a restart, a log may have to make files that it could have reused.
- **Test:** `TestALogThatDropsMoreThanItHasGrownFreesTheFiles`, which fails without the fix. The tester's script now
  passes. The chain went from 417 to 107 MiB.
