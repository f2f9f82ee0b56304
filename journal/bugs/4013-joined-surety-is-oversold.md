# 4013. A joined chain buys many times the penalties that its surety covers

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Bundles had a leg on a joined chain with a surety of 1 ether, and one on a slower chain, which then died. They paid up
  to 7.85 ether.
- **Cause:** The book counted a penalty against a surety until that chain's block was final. The record charges a joined chain until the
  verdict.
- **Fix:** The leader takes such penalties out of the surety that it writes into the log, so the fix needs no new rule of the book, and
  holds before `finish-upgrade`. After an override the new book does not know the old log's promises, so settlement takes those out of the
  surety in its status.
- **Cost:** A joined chain sells less while its bundles wait for other chains. Each replica keeps a copy of those promises.
- **Test:** `TestAJoinedChainsSuretyIsNotSoldAgainBeforeABundlesVerdict` and
  `TestAfterAnOverrideASuretyIsNotOnSaleAgainForTheOldLogsPromises`.
