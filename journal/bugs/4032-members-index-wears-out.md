# 4032. The members' index of pruned transactions wears out, so a chain that loses its disk denies final transactions

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After a chain lost its disk, 55 to 66 of 101 old receipts were null, although the index had room for over a million.
- **Cause:** An index keeps 128 tables. A member fetched a table for each block that the chain pruned, though its copy still had that block. Nothing
  merged small tables.
- **Fix:** A member asks only for the blocks before its own oldest. An index that has reached its number of tables merges neighbours, so only its
  bound on bytes moves the horizon. An index that has already dropped tables does not get them back.
- **Cost:** A merge writes the whole index anew, once in about 100 small tables.
- **Test:** `TestSmallTablesAreMergedBeforeAnyIsDropped`. `TestALargerIndexReachesFurtherBackAndEachSaysHowFar` expected small neighbours to be
  dropped, so its tables now have gaps between them.
