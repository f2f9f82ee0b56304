# 4004. An archive standby that is stopped for two minutes throws its history away

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After a stop of 126 s, every earlier receipt, block and state was `pruned` at the archive. Ordinary nodes did the same.
- **Cause:** The node rebuilt itself from a checkpoint, and its first order came before the repair had brought the older blocks. A missing block was
  taken for "no shared state", so a copy replaced the intact database, which was deleted.
- **Fix:** An engine that has blocks waits for the repair, and then executes what it has missed. A copy replaces it only if no keeper has the blocks
  that lead on, and the old database is then set aside. An archive's stays there. [The journal](../engine-rebuilds.md) has the options.
- **Cost:** An engine that was long away takes longer to catch up, since it executes every block in place of importing a copy.
- **Test:** `TestAnEngineGivesUpNoBlocksWhileItsNodeFetchesTheMissingOnes` and `TestADatabaseThatACopyReplacesIsSetAside`.
