# 205. Held transactions lose the order in which they were sent

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** Of two held transactions with one nonce in one batch, the later was executed about one time in
  five.
- **Cause:** The fix of bug 97 sorted held transactions by nonce alone.
- **Fix:** Those with one nonce are forwarded in the order of their arrival. But the hold still admits nonce 0 before a
  nonce 1 that was sent earlier. Refusing that nonce 1 would keep G12, and bring bug 97 back for WebSockets and batches,
  which is worse.
- **Cost:** none
- **Test:** `TestHeldTransactionsWithOneNonceKeepTheirOrder`, which fails without the fix. The tester's script now
  passes. `TestAWalletsTransactionsAreAdmittedInTheOrderSent` is expected to fail.
- **Known issue:** At `/chain/NAME`, a transaction that is sent before a lower nonce waits for it, and is admitted after
  it. While it waits, a later transaction with the same nonce can overtake it.
