# 1346. A statement said `pruned` although an archive had its period

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** That happened if the archive reached less than 60 blocks further, or if the first call had `cursor:
  null`.
- **Cause:** The gateway ignored an oracle that had only a little more, and took a null for a cursor.
- **Fix:** It asks until an oracle has the whole period, or all say that they have no more.
- **Cost:** While an oracle is away, a statement whose start the others have pruned is `unavailable`.
- **Test:** `TestAStatementComesFromTheOracleThatReachesFurthest`, `TestAStatementIsNotCalledPrunedWhileAnArchiveIsAway`
