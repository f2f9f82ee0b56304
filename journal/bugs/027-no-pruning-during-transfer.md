# 27. A slow reader of a checkpoint can fill the sender's disk

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it.
- **Cause:** Nothing was pruned while a transfer ran, however long that took.
- **Fix:** Transfers are broken off once the checkpoints' logs have grown by 1 GiB since they were last pruned. The
  follower then tries another source.
- **Cost:** A transfer fails if it takes as long as the logs need to grow by 1 GiB.
- **Test:** `TestASlowTransferDoesNotKeepTheLogsFromBeingPruned`, which fails without the fix.
