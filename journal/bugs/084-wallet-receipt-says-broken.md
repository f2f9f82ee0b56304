# 84. After a wallet resends a transaction whose promise broke, `getReceipt` still gives the old promise

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The payment was made under a new promise, and the wallet was shown the broken one.
- **Cause:** The new promise has a salt that the wallet is not told, and a look-up matched only the exact request ID.
- **Fix:** `keelhaul_getReceipt` takes `"latest"` as a second parameter, and then returns the transaction's newest
  promise (see bug 83). Both clients pass it, and accept a receipt for the same single transaction. Without the
  parameter the ID still finds exactly its own request, as G6 needs.
- **Cost:** One more parameter in the API.
- **Test:** `TestAPlainTransactionLeadsToItsNewestPromiseWhateverTheSalt`, which fails without the fix.
  `TestATransactionWhosePromiseBrokeIsPromisedAfresh` checks the Go client. The tester's script now passes.
