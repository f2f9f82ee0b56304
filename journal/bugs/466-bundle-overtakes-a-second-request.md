# 466. A bundle overtakes a wallet's transaction that needs a second request

- **State:** open
- **Found by:** an independent tester
- **How it showed:** One batch at `/chain/NAME` held a transaction and then a bundle of its sender. The transaction
  waited for a credit, or was a resend after a broken promise. A bundle with the next nonce got `nonce_too_high`, and
  one with the same nonce took it, against G12.
- **Cause:** Left over by the fixes of bugs 363 and 394. A bundle waited only for transactions that had a rival, but any
  transaction may need a second request.
- **Fix:** Two attempts ended this bug, and were undone. A bundle that waited for all of its senders' earlier
  transactions caused bugs 480 and 481. One that waited only for those whose nonces it could take or needs caused bugs
  490 to 492. Both refused good requests in plain use, and a batch of 1,000 alternating transactions and bundles took
  2.8 s instead of 81 ms.
- **Cost:** none
- **Test:** `TestABundleDoesNotOvertakeATransactionThatNeedsASecondRequest` is expected to fail.
- **Known issue:** At `/chain/NAME`, a bundle can overtake its sender's earlier transaction in the same batch or on the
  same WebSocket, if that waits for a credit or is a resend after a broken promise. One of the two is then refused. Wait
  for the transaction's answer before you send the bundle.
