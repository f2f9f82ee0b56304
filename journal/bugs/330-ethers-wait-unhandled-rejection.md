# 330. If a chain fails at the wrong instant, ethers' `wait()` ends the whole process

- **State:** limit
- **Found by:** an independent tester, as a lead
- **How it showed:** The chain was killed just as ethers saw a new block. Its poll for the receipt got `unavailable`,
  which became an unhandled rejection. With 20 busy wallets and two kills at other instants, there was none.
- **Cause:** ethers 6 catches no error of `eth_getTransactionReceipt` while it waits, whatever the node. It asks after
  each new block number, so the chain must fail between the two calls.
- **Fix:** ethers survives three answers. Null would deny a transaction that may have landed. HTTP 429 does not exist on
  a WebSocket, and would refuse a whole batch. The third is no answer yet. So the gateway repeats the reads with which
  wallets wait until the chain answers, for up to four minutes, which is within ethers' own timeout of 300 s. They are
  `eth_blockNumber`, `eth_getTransactionReceipt`, `eth_getTransactionByHash`, `eth_subscribe`, the `latest` nonce, and
  the `finalized` or `safe` block. An outage can outlast any wait, and ethers does not catch its own timeout or a closed
  connection either. The calls that make, poll and remove filters wait in the same way.
- **Cost:** In an outage of a chain or of settlement these reads hang, where they failed at once, and so does a batch
  that holds one, with any send in it. They keep their connection and 64 KiB each, and a gateway that is stopped
  meanwhile takes its whole 12 s.
- **Why it is a limit:** No server can outlast ethers' own timeout of 300 s for a call over HTTP, which ethers does not catch
  either. The gateway gives up at 240 s, and closes the connections beyond an address's limit, since every wait needs a bound.
- **Test:** `TestAWalletsPollsOutlastAnOutage` and `TestAFilterGivesEachBlockOnceThroughAFault`.
  `TestAPollForAReceiptOutlastsItsChain` is
  expected to fail.
- **Limit:** The rest lies in ethers, which does not catch the errors of its background polls, which end a Node process. A gateway makes
  them wait through an outage, but they still fail after four minutes, or if their connection is closed, as when one
  address has more of them waiting than it may have connections.
  Handle `unhandledRejection`.
