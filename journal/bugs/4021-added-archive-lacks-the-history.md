# 4021. An archive that is added to a running chain lacks the blocks that the chain still has

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The new archive caught up, and refused every receipt before the latest copy as `pruned`.
- **Cause:** As in 4004: at the first order block 1 had yet to arrive, so the engine imported a copy.
- **Fix:** An archive waits for the repair, and executes from the first block that it can. If the members have pruned, it keeps the copy with which it
  has begun in `archive-states`, so that a lost engine gets all its blocks back. `/status` has `archive` and `firstBlock`.
- **Cost:** A new archive is ready only once it has executed the whole history.
- **Test:** `TestAnEngineGivesUpNoBlocksWhileItsNodeFetchesTheMissingOnes` and `TestAnArchiveThatBeginsAfterPruningKeepsItsFirstState`.
