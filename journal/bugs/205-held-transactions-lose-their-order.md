# 205. Held transactions lose the order in which they were sent

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** Of two held transactions with one nonce in one batch, the later was executed about one time in
  five.
- **Cause:** The fix of bug 97 sorted held transactions by nonce alone.
- **Fix:** Held transactions with one nonce are forwarded in the order of their arrival. And on one WebSocket or in one
  batch, a transaction is not forwarded while an earlier one with its nonce is unanswered (`rivals.go`), so it cannot
  take the nonce of one that waits for a gap or a credit. What remains is that nonce 0 is admitted before a nonce 1 that
  was sent earlier. No fix of that can keep both G12 and G43. A chain executes nonces in order, so of the two
  transactions either nonce 0 is admitted first, against G12, or nonce 1 is refused. Refusing it was tried on the real
  system, by turning the hold off: viem's `nonceManager` on one WebSocket then had 78 of 100 valid transfers refused,
  against G43. viem sends each transaction when its own preparation ends, so nothing keeps its batches in order either,
  though they were in that run. The order of nonces, which Ethereum's nodes follow too, does less harm.
- **Cost:** A transaction waits for the answer to an earlier one with its nonce, and gets `unavailable` if that takes 3
  s.
- **Test:** `TestHeldTransactionsWithOneNonceKeepTheirOrder` and `TestALaterTransactionDoesNotTakeTheNonceOfAHeldOne`,
  which fail without the fix. The tester's script now passes. `TestAWalletsTransactionsAreAdmittedInTheOrderSent` is
  expected to fail.
- **Known issue:** At `/chain/NAME`, a transaction that is sent before a lower nonce waits for it, and so is admitted
  after requests that were sent later. `keelhaul_promise` refuses it instead.
