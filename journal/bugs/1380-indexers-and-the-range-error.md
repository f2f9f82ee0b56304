# 1380. Indexers did not know the error for too many logs

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** By their sources, they would not split the range. No indexer was run.
- **Cause:** The words were our own, and ended with advice on sending transactions.
- **Fix:** It has the words that they look for, and the range in hex. Its code and reason are unchanged.
- **Cost:** none
- **Test:** `TestFiltersGiveTheLogsThatGethHas`
