# 1397. One block with many logs stopped subscriptions and filters

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With 42,000 logs, a subscription fell silent, and every poll failed.
- **Cause:** geth's search is quadratic in a block's logs, and nothing could stop within a block.
- **Fix:** The chain searches such a block's encoded receipts itself. A filter's place has the index of a log, so it goes on
  in pages of 4 MiB.
- **Cost:** A node keeps the receipts of three blocks in memory. The first search of busy blocks is slower, and ends in
  `too_large` after 3 s.
- **Test:** `TestFiltersGiveTheLogsThatGethHas`
