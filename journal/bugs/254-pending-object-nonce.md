# 254. `eth_getTransactionCount` at `{"blockNumber": "pending"}` leaves out promised transactions

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The count was 0 after a promise.
- **Cause:** The gateway knew the tag only as a string, and relayed EIP-1898's object to the chain, which reads
  `pending` as `latest`.
- **Fix:** The gateway reads both forms.
- **Cost:** none
- **Test:** `TestBothFormsOfPendingCountPromisedTransactions`, which fails without the fix. The tester's script now
  passes.
