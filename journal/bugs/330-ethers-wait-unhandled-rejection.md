# 330. If a chain fails at the wrong instant, ethers' `wait()` ends the whole process

- **State:** open
- **Found by:** an independent tester, as a lead
- **How it showed:** The chain was killed just as ethers saw a new block. Its poll for the receipt got `unavailable`,
  which became an unhandled rejection. With 20 busy wallets and two kills at other instants, there was none.
- **Cause:** ethers 6 catches no error of `eth_getTransactionReceipt` while it waits, whatever the node. It asks after
  each new block number, so the chain must fail between the two calls.
- **Fix:** None is possible in a gateway, and none was tried. The error is true. While the chain is away the gateway has
  no receipt to give, and null would deny a transaction that may have landed. It could hold the call, but an outage can
  outlast any wait, and ethers' own timeout is an error that it does not catch either.
- **Cost:** none
- **Test:** `TestAPollForAReceiptOutlastsItsChain`, which is expected to fail.
- **Known issue:** While ethers waits for a transaction, it turns any error of `eth_getTransactionReceipt` into an
  unhandled rejection, which ends a Node process. A chain that fails just after a block causes one. Handle
  `unhandledRejection`.
