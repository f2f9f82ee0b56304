# 1722. An archive oracle pruned after a succession

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It answered `pruned`.
- **Cause:** A successor replaced its directory, and with it the file `record-archive`.
- **Fix:** `recover apply` writes a marked directory for each oracle that had one.
- **Cost:** None.
- **Test:** `TestAnArchiveOracleStaysOneInASuccessor`
- **Limit:** The mark is on the disk, so an oracle that has lost its disk needs `--archive` again.
