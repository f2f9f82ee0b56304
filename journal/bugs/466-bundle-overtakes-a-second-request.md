# 466. A bundle overtakes a wallet's transaction that needs a second request

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One batch at `/chain/NAME` held a transaction and then a bundle of its sender. The transaction
  waited for a credit, or was a resend after a broken promise. A bundle with the next nonce got `nonce_too_high`, and
  one with the same nonce took it, against G12.
- **Cause:** Left over by the fixes of bugs 363 and 394. A bundle waited only for transactions that had a rival, but any
  transaction may need a second request.
- **Fix:** One call is one request, which waits in the book; see [waiting-in-the-book.md](../waiting-in-the-book.md).
  Two attempts in the gateway were undone. A bundle that waited for all of its senders' earlier transactions caused bugs
  480 and 481. One that waited only for those whose nonces it could take or needs caused bugs 490 to 492, and a batch of
  1,000 calls took 2.8 s instead of 81 ms.
- **Cost:** New state in the book and its checkpoint.
- **Test:** `TestABundleStaysBehindATransactionThatWaitsForACredit` and
  `TestABatchThatWaitsInTheBookKeepsItsOrderThroughAFailover`.
