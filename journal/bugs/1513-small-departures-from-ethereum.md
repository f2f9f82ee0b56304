# 1513. Small departures from Ethereum's nodes

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** wrong answer
- **Known issue:** `eth_feeHistory` gives today's tip as the past rewards, and `eth_sendRawTransactionSync` can overrun a short
  timeout (G43).
- **No test:** `TestAShortTimeoutDoesNotCutTheWaitForTheLeadersAnswer` pins today's behavior.
- **How it showed:** `eth_feeHistory` gives today's tip as past rewards, `eth_subscribe` refuses `transactionReceipts`, and
  `eth_sendRawTransactionSync` can overrun a short timeout.
- **Cause:** Each was chosen. Wallets would copy tips that bought penalties, the receipts can be tens of megabytes a block,
  and the timeout must mean that a promise exists.
- **Fix:** `transactionReceipts` is served. It reads one receipt at a time, so its memory is bounded.
- **Cost:** Its reads have a rate of their own. Without hashes, it falls behind beyond 250 transactions a second
  at the public rate.
- **Test:** `TestReceiptsCanBeSubscribedTo` and `TestAShortTimeoutDoesNotCutTheWaitForTheLeadersAnswer`.
- **Attempt:** [A patch](../sync-timeout-and-rewards.patch) changes the other two, and makes each answer worse. Wallets take past rewards for the
  tip that they need, but here a high tip buys a penalty: one transaction with 50 gwei made that the median, while 0 was enough.
  And EIP-7966's timeout says that the transaction was accepted, which nobody knows before the leader's answer.
- **Why it is no limit:** The patch shows that both can be changed. To keep them is a choice, however sound.
