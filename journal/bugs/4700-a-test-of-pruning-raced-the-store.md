# 4700. A test of a pruned block raced the store's pruning

- **State:** fixed
- **Found by:** a developer's run of the package
- **How it showed:** `TestAPromiseKeepsItsVerdictWhenOnlyItsLegsBlockIsPruned` failed 84 of 100 runs on a busy host with its files in memory, and 3 of 20 on a disk.
- **Cause:** It added blocks until the first had gone. The store prunes on another goroutine, so by then the promise's own block could be gone too.
- **Fix:** The test prunes that one block itself, and checks that it has. Its assertion is the same.
- **Cost:** none
- **Test:** The same test, 20 runs of 20.
