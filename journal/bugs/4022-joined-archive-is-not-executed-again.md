# 4022. The archive of a chain that has joined with a state loses its history with its engine's disk

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The emptied engine started from the latest copy, and earlier receipts were `pruned`.
- **Cause:** An empty engine of such a chain has no state of block 0, and only an engine with a shared state was asked whether it was an archive's.
- **Fix:** `chooseStart` takes the oldest state from which the node's blocks lead on. Only an empty engine that is no archive's, and whose replay
  would be long, takes the latest.
- **Cost:** None.
- **Test:** `TestAnArchiveStartsFromItsFirstStateAndNotFromTheLatest`.
