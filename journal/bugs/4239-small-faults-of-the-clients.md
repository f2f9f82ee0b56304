# 4239. Five small faults of the clients

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** By reading, or without a script. Two cancellations signed the same transaction. Go's `Cancel` lasted its
  whole minute if it signed after a nonce was settled. A look-up that one gateway had called `pruned` ended in `unavailable` while
  another gateway was dead. The advice on a URL's form was hidden as a secret. `verify --network` exited with 0 for a receipt
  whose key may have been retired.
- **Cause:** Outbidding undid the random fees. Only the first transaction of a nonce was looked up. The last attempt's error
  counted. The advice looks like a URL with a password. The doubt was only printed.
- **Fix:** The fees stay random. Each open nonce is looked up. A look-up or a read of a chain keeps `pruned`. The advice is shown.
  `verify` exits with 3.
- **Cost:** A script that checks new receipts against an old saved network must save a newer one.
- **Test:** `TestEachCancellationSignsATransactionOfItsOwn`, `TestATransactionThatIsWatchedLateGetsItsFate`,
  `TestADeadGatewayDoesNotHideThatAnotherHasSaidPruned`, `TestTheAdviceOnAURLIsNotTakenForASecret`,
  `TestVerifyFailsIfOnlyANewerNetworkCanTell`.
