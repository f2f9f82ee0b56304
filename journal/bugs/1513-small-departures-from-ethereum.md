# 1513. Small departures from Ethereum's nodes

- **State:** open
- **Found by:** an independent check, by reading
- **How it showed:** `eth_feeHistory` gives today's tip as past rewards, `eth_subscribe` refuses `transactionReceipts`, and
  `eth_sendRawTransactionSync` can overrun a short timeout.
- **Cause:** Each was chosen. Wallets would copy tips that bought penalties, the receipts can be tens of megabytes a block,
  and the timeout must mean that a promise exists.
- **Fix:** None was tried. The documents state all three, so programs may rely on them.
- **Cost:** none
- **Test:** `TestReceiptsCanBeSubscribedTo` is expected to fail.
