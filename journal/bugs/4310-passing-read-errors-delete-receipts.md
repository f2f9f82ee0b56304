# 4310. Two seconds of failed reads delete an engine's receipts and logs, although no byte was lost

- **State:** fixed
- **Found by:** an independent tester, of the fix of 4001
- **How it showed:** After 2 s of errors on its volume, a lone engine was rebuilt from a copy, and its sound database was deleted 15 s later.
- **Cause:** The engine gave its database up at a second failed read, and its own restart made that one at once. The node then deleted the database
  as soon as the new one had caught up.
- **Fix:** A failed read is repeated for 4 s, or for 10 minutes while no table can be read. A database stays aside until the retention has passed the
  blocks that the new one lacks.
- **Cost:** A bad sector stalls its readers for 4 s before the rebuild begins. The disk may hold a second database for the time of retention.
- **Test:** `TestOnlyAFailureThatLastsCostsTheDatabase` and `TestADatabaseStaysAsideWhileItHasRetainedBlocks`.
