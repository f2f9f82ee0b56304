# 4060. One address that reads ordinary receipts gets half of a busy EVM chain's requests refused

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At 4,600 transfers a second, a reader of 450 receipts a second got 38% to 68% of the others' requests refused.
- **Cause:** The library reads and hashes a whole block for each receipt, and such reads took no turn.
- **Fix:** The engine keeps the last blocks that were read, up to 256 MiB, each with the place of every transaction and receipt. Reads and pages of
  old results come from there, in turns. On four cores that all nodes shared, 67 of 23,106 requests were then refused.
- **Cost:** Up to 256 MiB of the engine's memory.
- **Test:** `TestEachReadOfReceiptsTakesATurnByItsSize` and `TestStoredReadsGiveWhatTheLibraryGives`.
