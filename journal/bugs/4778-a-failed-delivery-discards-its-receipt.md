# 4778. A request that fails while it waits for its delivery loses its receipt

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** With `waitFor: "delivered"`, a pipeline has the receipt from the commit, and dropped it if the delivery failed. After an override
  that had lost the promise, nobody could claim the penalty.
- **Cause:** The repeat's outcome replaced the first one.
- **Fix:** `Future.Undelivered` and the error's `undelivered` have that receipt, and `keelhaul send` prints it.
- **Cost:** none
- **Test:** `TestARequestThatIsNotDeliveredKeepsItsReceipt`, and one in `sdk/test/batches.test.ts`.
