# 466. A bundle overtakes a wallet's transaction that needs a second request

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One batch at `/chain/NAME` held a transaction and then a bundle of its sender. The transaction
  waited for a credit, or was a resend after a broken promise. A bundle with the next nonce got `nonce_too_high`, and
  one with the same nonce took it, against G12.
- **Cause:** Left over by the fixes of bugs 363 and 394. A bundle waited only for transactions that had a rival, but any
  transaction may need a second request.
- **Fix:** A bundle waits for the answers to those earlier transactions on its connection whose nonces it could take
  or needs: for each sender, those up to its first leg on that chain. It does not wait for a sender's only transaction
  if that is held for a gap, which a later call may fill, as in bug 205. At first it waited for all of its senders'
  transactions, which caused bugs 480 and 481.
- **Cost:** Such a bundle waits for a round trip, and its senders' later calls with it. So a batch of 1,000 calls in
  which one sender alternates transactions and bundles took 2.8 s, and a bundle that has waited 3 s gets `unavailable`.
  That happens if its chain is silent while a resend is ahead of it, or if a transaction ahead of it is held for a gap
  that only a call behind it fills, unless that transaction was alone. `keelhaul_promise` has no such wait.
- **Test:** `TestABundleDoesNotOvertakeATransactionThatNeedsASecondRequest`, which fails without the fix, and
  `TestABundleFillsTheGapOfAHeldTransaction`. The tester's script now passes.
