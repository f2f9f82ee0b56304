# 4059. One client's reads of a large receipt exhaust the engine, and break other users' promises

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 360 reads of a receipt with 10,000 logs grew the engine by up to 5.8 GB. Over 70% of another user's payments were refused, and 10
  to 20 promises broke.
- **Cause:** Reads of blocks and receipts took no turn, and had no bound on their size.
- **Fix:** Each takes a turn, which lasts until the engine has stopped. The engine sizes the answer from the stored form first. One of over 3 MiB is
  charged to its client, and waits for the one turn of the bulky reads. One of over 128 MiB is `too_large` before any work. A block's receipts are
  encoded one by one, until the client leaves. The same case now grows the engine by 0.8 GB, which its collector allows as garbage, and no payment is
  refused.
- **Cost:** Large answers are made one at a time. A node has a third queue of a quarter of its cores for its engine.
- **Test:** `TestEachReadOfReceiptsTakesATurnByItsSize`.
