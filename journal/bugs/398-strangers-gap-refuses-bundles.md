# 398. One sender's nonce gap holds up a whole WebSocket, and gets other senders' bundles refused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A relayer passed on its users' transactions and bundles over one WebSocket. Every 2 s one user sent
  a transaction whose nonce was too high, and a replacement for it. The others' median wait rose from 4 ms to 4.2 s, and
  6 of 120 valid bundles got `unavailable`.
- **Cause:** Since the fixes of bugs 363 and 394, a bundle waited for the delayed transactions of every sender on its
  connection, and the connection's later sends waited for the bundle.
- **Fix:** A bundle waits only for the delayed transactions of its own senders. It no longer holds up its connection
  meanwhile, but is queued, and only the later calls of those senders are queued behind it (`bundles.go`).
- **Cost:** While a connection has a delayed transaction or a queued call, the senders of its bundles are recovered
  twice. A queued call counts against its client's memory, and gets `overloaded` if that is used up.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestABundleStaysBehindATransactionThatWaitsForACredit`.
