# 356. The rate limit ends ethers' waits, or its process

- **State:** fixed
- **Found by:** following up bug 330
- **How it showed:** With the public limits, ethers waited for 700 payments on one WebSocket. Their polls came together
  at each block, and some got `rate_limited`.
- **Cause:** That of bug 330.
- **Fix:** The polls for a receipt or a transaction, `eth_subscribe` and `eth_unsubscribe` wait for the rate that their
  client can spare (bug 358), for up to four minutes. They are served no faster than before. What remains of ethers'
  unhandled rejections is bug 330.
- **Cost:** A flood of these calls is slowed, and is refused only once four minutes' worth is waiting, or its client's
  memory is used up.
- **Test:** `TestAPollForAReceiptWaitsForTheRateLimit`, which fails without the fix.
