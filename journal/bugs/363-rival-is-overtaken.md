# 363. A wallet's transaction that waits for a rival is overtaken by the bundle sent after it

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On one WebSocket or in one batch, a sender sent a transaction that was refused, a valid one with
  the same nonce, and a bundle. A bundle with the next nonce got `nonce_too_high`, and one with the same nonce took it.
- **Cause:** Since the fix of bug 205, the second transaction waits for the answer to the first. `eth_sendBundle` did
  not wait with it.
- **Fix:** At `/chain/NAME`, a bundle starts only when the earlier transactions of its connection no longer wait for a
  rival. Its senders' later calls stay behind the bundle. See also bugs 394 and 398.
- **Cost:** Such a bundle holds up its senders, normally for one round trip. After 3 s it gets `unavailable`. Its own
  5 s begin after the wait.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestAGapHoldsUpNobodyAndKeepsItsNonceOnceItIsFilled`.
