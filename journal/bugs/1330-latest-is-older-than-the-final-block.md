# 1330. A chain that was cut off from settlement answered `latest` without a final payment

- **State:** fixed
- **Found by:** an independent check on real processes, at `16cebb7f`
- **How it showed:** A gateway called a payment final, and for the next 8 s gave the payee's old balance and the payer's old nonce.
- **Cause:** The chain had posted the block, and got no further status. It took that silence to mean that settlement lacked the
  block. Two nodes of a chain that heard only each other did the same.
- **Fix:** A node remembers the last block that it or its twin has posted. While that block is not shown, every read of the latest
  block waits for it, or for a proof that it is not final. The node asks settlement at once for that.
- **Cost:** A read just after a post waits about 20 ms. If the node loses settlement in that moment, such reads get
  `unavailable` until it is back. Reads of a block by its number still work, and so do all reads if nothing was on its way.
- **Test:** `TestLatestIsNeverOlderThanABlockThatMayBeFinal`.
