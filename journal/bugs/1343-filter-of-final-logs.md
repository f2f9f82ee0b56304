# 1343. A filter of final logs lost events

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It never gave those of the blocks that were shown, and not final, when it was made.
- **Cause:** Every filter started at the latest block.
- **Fix:** A filter starts at the head with which it moves on.
- **Cost:** none
- **Test:** `TestFiltersGiveTheLogsThatGethHas`
