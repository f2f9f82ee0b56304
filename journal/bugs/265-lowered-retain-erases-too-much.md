# 265. Lowering `retain_mib` makes every settlement member erase nearly its whole record

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the limit lowered from 42 to 6, all members went from 40 MiB to about 1.
- **Cause:** Pruning subtracted the blocks' lengths from a size that also counts what lies between them in the linked
  files of the Raft log.
- **Fix:** The log itself finds the oldest file to keep, with one measure (`Log.FirstWithin`).
- **Cost:** none
- **Test:** `TestALoweredLimitKeepsAsMuchAsItAllowsOfBlocksWithCopies`, which fails without the fix. The tester's script
  now passes.
