# 355. Subscribing with ethers while a chain restarts ends the process

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The errors of `eth_subscribe`, and of the `eth_blockNumber` with which `waitForTransaction` begins,
  became unhandled rejections.
- **Cause:** That of bug 330. A subscription to `newHeads` starts by reading the chain's block number.
- **Fix:** The gateway makes both calls wait for the chain, for up to four minutes. What remains of ethers' unhandled
  rejections is bug 330.
- **Cost:** See bug 330.
- **Test:** `TestAWalletsPollsOutlastAnOutage`, which fails without the fix.
