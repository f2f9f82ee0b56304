# 1983. One pruned hash ends a subscription to receipts

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A subscription to `transactionReceipts` that named one pruned payment ended with `pruned`, and gave
  none of its new receipts.
- **Cause:** The fix of bug 1513 passed on the look-up's error.
- **Fix:** Such a hash is dropped, while the stream's own block is kept.
- **Cost:** none
- **Test:** `TestReceiptsCanBeSubscribedTo`, which failed without the fix.
