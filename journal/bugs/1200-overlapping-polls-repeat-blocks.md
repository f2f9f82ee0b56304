# 1200. Polls of one filter that overlap report the same blocks

- **State:** fixed
- **Found by:** [the scripts of the independent reviews](../runs/scripts-of-the-reviews.md)
- **How it showed:** On a busy host, 3 of 100 filters gave a block twice to a batch of four `eth_getFilterChanges`.
  Filters of logs had the same flaw.
- **Cause:** A poll copied the filter, read the blocks, and only then stored how far it had come.
- **Fix:** The polls of one filter take turns. A poll that fails still leaves the filter where it was.
- **Cost:** none
- **Test:** `TestPollsThatOverlapReportEachBlockOnce`, which fails without the fix.
