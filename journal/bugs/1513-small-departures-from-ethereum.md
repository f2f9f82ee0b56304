# 1513. Small departures from Ethereum's nodes

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** wrong answer
- **Known issue:** The Ethereum interface departs from geth's in two small ways (G43).
- **How it showed:** `eth_feeHistory` gives today's tip as past rewards, `eth_subscribe` refuses `transactionReceipts`, and
  `eth_sendRawTransactionSync` can overrun a short timeout.
- **Cause:** Each was chosen. Wallets would copy tips that bought penalties, the receipts can be tens of megabytes a block,
  and the timeout must mean that a promise exists.
- **Fix:** `transactionReceipts` is served. It reads one receipt at a time, so its memory is bounded.
- **Cost:** Its reads have a rate of their own. Without hashes, it falls behind beyond 250 transactions a second
  at the public rate.
- **Still open:** The other two. [A patch](../sync-timeout-and-rewards.patch) changes both, the rewards on simulated
  chains only, and did so in unit tests. It was not kept. One transaction with a tip of 50 gwei made that the median
  reward, while the tip that was needed was 0, so wallets would overpay. And a short timeout gave `outcome_unknown`
  while its request went on. Release 4 documents that the timeout never cuts the wait for a promise short, and programs
  may rely on that.
- **Test:** `TestReceiptsCanBeSubscribedTo`.
  `TestSyncKeepsAShortTimeoutWhileTheLeaderIsSlow` is expected to fail.
