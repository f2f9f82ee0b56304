# 277. Over its rate limit, ethers says `rate_limited` of a payment that is made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `broadcastTransaction` threw `rate_limited`, though the transaction was promised and landed.
- **Cause:** Bug 248 by another path. At the edge of the limit, `eth_blockNumber` or `eth_chainId` was refused, and the
  send in the next message passed.
- **Fix:** These two calls may overdraw the allowance by a further second. So when one is refused, every send of that
  client is refused for the next second, and when a send passes, they have a second of the rate left. One huge batch of
  the same client, between the send and its reads, can still take that second.
- **Cost:** A client that floods a gateway with these two methods has all its other calls refused. Its rate is the same.
- **Test:** `TestTheRateLimitRefusesASendBeforeTheReadsThatGoWithIt`, which fails without the fix. The tester's script
  now passes.
