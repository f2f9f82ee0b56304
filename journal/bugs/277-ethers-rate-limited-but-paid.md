# 277. Over its rate limit, ethers says `rate_limited` of a payment that is made

- **State:** limit
- **Found by:** an independent tester
- **How it showed:** `broadcastTransaction` threw `rate_limited`, though the transaction was promised and landed.
- **Cause:** Bug 248 by another path. At the edge of the limit, `eth_blockNumber` or `eth_chainId` was refused, and the
  send in the next message passed.
- **Fix:** These two calls may overdraw the allowance by a further second, which no other call can use. So when one is
  refused, every send of that client is refused for the next second, and when a send passes, they have a second of the
  rate left. They can still be refused after a send has passed: if the client makes more than that many of these very
  calls, or if a proxy has given the send to another gateway. A gateway cannot tell such a call from any other in a
  flood of `eth_blockNumber`. So it must either answer every such flood with something other than `rate_limited`,
  against the documented rate limits, or refuse this call too. The refusal is true of the call, and its message now says
  that a transaction may have a promise. It is ethers that reports it as the send's.
- **What was tried for the rest:** These calls waited for the rate limit, as polls for a receipt do. On the real system,
  an address sent 2,000 of them a second to one gateway, while ethers sent its transactions to another. Without the
  change, 2 of 20 made payments ended in `rate_limited`. With it, the waiting calls filled the address's connections, and
  1 of 20 ended in a reset connection, as did nearly all of the flood. No call got `rate_limited`, against the documented
  limits. That only trades one false failure for another, so it was dropped.
- **Also fixed:** A flood from the wallet's address no longer refuses these calls on the wallet's own connection. Quiet
  connections share a further twentieth of the rate for them (`TestAFloodLeavesQuietConnectionsASmallOverdraft`). Answering
  all of them from memory would mean that no flood of them gets `rate_limited`.
- **Cost:** A client that floods a gateway with these two methods has all its other calls refused. Its rate is the same.
- **Test:** `TestTheRateLimitRefusesASendBeforeTheReadsThatGoWithIt` and
  `TestALargeBatchLeavesRoomForTheReadsThatGoWithASend`, which fail without the fix. The tester's script now passes.
  `TestASendAtOneGatewayIsNotDeniedByTheRateLimitOfAnother` is expected to fail.
- **Limit:** The rest lies in ethers, which reports the error of an `eth_blockNumber` as that of the transaction that it was sent with. If
  a proxy spreads a wallet's calls over gateways on connections that carry a flood,
  or the wallet floods one with that call, `rate_limited` can thus be
  thrown for a payment that is made. Send the same signed transaction again, not a new one.
