# 277. Over its rate limit, ethers says `rate_limited` of a payment that is made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `broadcastTransaction` threw `rate_limited`, though the transaction was promised and landed.
- **Cause:** Bug 248 by another path. At the edge of the limit, `eth_blockNumber` or `eth_chainId` was refused, and the
  send in the next message passed.
- **Fix:** The rate limit refuses neither call. Beyond it, each slows its connection as its refusal did. The chain ID is a constant, and
  block numbers share one read of the chain in 10 ms, which begins after the calls have come. The share of quiet connections is gone.
- **Tried before:** An overdraft of a second for these calls failed if the send went to another gateway, or the address flooded them. Letting
  them wait for the rate filled the address's connections: at 2,000 calls a second, 1 of 20 payments ended in a reset. That such a flood
  must get `rate_limited` was then taken for a proof, but was only a policy. A remembered block number could be older than a receipt.
- **Cost:** A client beyond its rate waits 10 ms for a block number. A flood of these calls gets answers, at 1,000 a second on each connection.
  While the chain is silent they wait, within the client's bound on memory.
- **Test:** `TestASendAtOneGatewayIsNotDeniedByTheRateLimitOfAnother` and `TestAFloodOfBlockNumbersSharesItsReadsAndBuysNoOtherCall`.
  On real nodes, ethers sent 40 payments to one gateway, and its reads shared a flood's connections to another. All were made. Before the fix 26
  of them threw, and after it none.
