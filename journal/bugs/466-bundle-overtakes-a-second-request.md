# 466. A bundle overtakes a wallet's transaction that needs a second request

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One batch at `/chain/NAME` held a transaction and then a bundle of its sender. The transaction
  waited for a credit, or was a resend after a broken promise. A bundle with the next nonce got `nonce_too_high`, and
  one with the same nonce took it, against G12.
- **Cause:** Left over by the fixes of bugs 363 and 394. A bundle waited only for transactions that had a rival, but any
  transaction may need a second request.
- **Fix:** A bundle waits for the answers to all earlier transactions of its senders on its connection. The exception is
  a transaction that is held for a gap with none before it, since the bundle may fill that gap, as in bug 205.
- **Cost:** Such a bundle waits for a round trip, and its senders' later calls with it. So one sender that alternates
  transactions and bundles on one connection gets one pair a round trip, and a bundle that has waited 3 s gets
  `unavailable`. So may a bundle that fills the gap of several held transactions. `keelhaul_promise` has no such wait.
- **Test:** `TestABundleDoesNotOvertakeATransactionThatNeedsASecondRequest`, which fails without the fix, and
  `TestABundleFillsTheGapOfAHeldTransaction`. The tester's script now passes.
