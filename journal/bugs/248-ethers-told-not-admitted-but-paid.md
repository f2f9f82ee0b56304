# 248. While a chain restarts or pauses, ethers says "not admitted" of a payment that is made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `sendTransaction` threw `unavailable`, though the transaction had a promise. Wallets that tried
  again paid twice.
- **Cause:** ethers sends `eth_blockNumber` and `eth_chainId` along with a transaction, and throws if any of the three
  fails. The gateway relayed the two reads to the chain, which can get promises while it answers no read.
- **Fix:** The gateway answers `eth_chainId` itself. If the chain does not answer `eth_blockNumber`, and the gateway has
  taken a transaction for that chain within a second of the call, it waits for the chain for up to four slots, and then
  says `outcome_unknown`. An old block number would have brought back bug 78. A gateway knows only its own sends, so a
  proxy must not spread one wallet's calls over gateways. ethers sends them in one batch by default.
  A call that waited long for its turn still missed its send: see bug 301.
- **Cost:** While a chain is away, `eth_blockNumber` takes at least a second to fail. If anyone has just sent a
  transaction there, it takes 8 s, as does the batch that holds it, and its error is `outcome_unknown`.
- **Test:** `TestTheReadsThatGoWithAPromisedSendDoNotDenyIt`, which fails without the fix. The tester's script now
  passes.
