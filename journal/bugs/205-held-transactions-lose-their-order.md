# 205. Held transactions lose the order in which they were sent

- **State:** limit
- **Found by:** an independent tester
- **How it showed:** Of two held transactions with one nonce in one batch, the later was executed about one time in
  five.
- **Cause:** The fix of bug 97 sorted held transactions by nonce alone.
- **Fix:** Transactions wait in the book, which decides those with one nonce in the order of their arrival.
  What remains is that nonce 0 is admitted before a nonce 1 that
  was sent earlier. No fix of that can keep both G12 and G43. A chain executes nonces in order, so of the two
  transactions either nonce 0 is admitted first, against G12, or nonce 1 is refused. Refusing it was tried on the real
  system, by turning the hold off: viem's `nonceManager` on one WebSocket then had 78 of 100 valid transfers refused,
  against G43. viem sends each transaction when its own preparation ends, so nothing keeps its batches in order either,
  though they were in that run. The order of nonces, which Ethereum's nodes follow too, does less harm.
- **Cost:** none
- **Test:** `TestAGapHoldsUpNobodyAndKeepsItsNonceOnceItIsFilled`.
- **Limit:** G12 holds for each sender on each chain, in the order of nonces. At `/chain/NAME`, a transaction that is
  sent before a lower nonce waits for it. `keelhaul_promise` refuses it instead.
- **What was tried for the other legs:** A bundle that waited for a gap held up each later request of its connection
  that would take the nonce of its other leg. That left requests waiting beyond the 3 s of a gap, and failed
  `TestNoOutcomeDependsOnWhenACreditBecomesFinal`. It also lets a waiting request reserve a nonce, which G10 forbids. So
  it was dropped.
