# 85. `eth_sendRawTransactionSync` reports success with a `keelhaulReceipt` for a broken promise

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a missed leg and a rebroadcast, the answer had one block and position, and its
  `keelhaulReceipt` another.
- **Cause:** The call attached the receipt that it had before the wait, without comparing it with where the transaction
  landed.
- **Fix:** The call compares them, and otherwise fetches the transaction's newest promise. If that does not match
  either, as when the transaction landed in someone's bundle, `keelhaulReceipt` is left out.
- **Cost:** None.
- **Test:** `TestSyncReturnsThePromiseThatWasKept`, which fails without the fix. The tester's script now passes.
