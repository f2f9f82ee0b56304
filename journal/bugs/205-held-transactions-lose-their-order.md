# 205. Held transactions lose the order in which they were sent

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** Of two held transactions with one nonce in one batch, the later was executed about one time in
  five.
- **Cause:** The fix of bug 97 sorted held transactions by nonce alone.
- **Fix:** Those with one nonce are forwarded in the order of their arrival. But the hold still admits nonce 0 before a
  nonce 1 that was sent earlier. Nonce 1 cannot be admitted first, so the only way to keep G12 is to refuse it. That was
  tried on the real system, by turning the hold off: viem's `nonceManager` on one WebSocket then had 78 of 100 valid
  transfers refused, against G43. So on a WebSocket the two guarantees exclude each other, and the order of nonces,
  which Ethereum's nodes follow too, does less harm. The batches of viem and ethers were in order, and lost nothing. A
  batch that is out of order is still held, since an Ethereum node accepts it too.
- **Cost:** none
- **Test:** `TestHeldTransactionsWithOneNonceKeepTheirOrder`, which fails without the fix. The tester's script now
  passes. `TestAWalletsTransactionsAreAdmittedInTheOrderSent` is expected to fail.
- **Known issue:** At `/chain/NAME`, a transaction that is sent before a lower nonce waits for it, and is admitted after
  it. While it waits, a later transaction with the same nonce can overtake it.
