# 398. One sender's nonce gap holds up a whole WebSocket, and gets other senders' bundles refused

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** A relayer passed on its users' transactions and bundles over one WebSocket. Every 2 s one user sent
  a transaction whose nonce was too high, and a replacement for it. The others' median wait rose from 4 ms to 4.2 s, and
  6 of 120 valid bundles got `unavailable`.
- **Cause:** Since the fixes of bugs 363 and 394, a bundle waited for the delayed transactions of every sender on its
  connection, and the connection's later sends waited for the bundle.
- **Fix:** A bundle waits only for the delayed transactions of its own senders.
- **What remains:** A bundle that does wait still holds up the later sends of all senders on its connection, for up to
  3 s. So a user who adds a bundle to the two transactions can still delay the others. To end that, a waiting bundle
  would have to take part in the order of each of its senders, as a transaction does. That was not tried.
- **Cost:** While a connection has a delayed transaction, the senders of its bundles are recovered twice.
- **Test:** `TestABundleWaitsForNoOtherSendersRivals`, which fails without the fix.
  `TestAWaitingBundleHoldsUpNoOtherSender` shows what remains, and is expected to fail.
