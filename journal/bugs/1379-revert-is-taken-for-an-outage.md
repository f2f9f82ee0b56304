# 1379. A contract's reason for a revert was taken for an outage of geth

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** A revert with "reindexing is in progress" gave `unavailable`.
- **Cause:** The chain looked for those words anywhere in an error.
- **Fix:** It compares the whole message, which no revert can have.
- **Cost:** None.
- **Test:** `TestNoReasonOfARevertIsTakenForAnOutage`.
