# 248. While a chain restarts or pauses, ethers says "not admitted" of a payment that is made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `sendTransaction` threw `unavailable`, though the transaction had a promise. Wallets that tried
  again paid twice.
- **Cause:** ethers sends `eth_blockNumber` and `eth_chainId` along with a transaction, and throws if any of the three
  fails. The gateway relayed the two reads to the chain, which can get promises while it answers no read.
- **Fix:** The gateway answers `eth_chainId` itself. If the chain does not answer `eth_blockNumber`, the error is
  `outcome_unknown`, and never says "not admitted". At first that was so only if this gateway had just taken a
  transaction, which failed behind a proxy that spreads one wallet's calls over gateways. If it has taken one, it first
  waits for the chain for up to four slots. An old block number would have brought back bug 78. See also bug 301.
  Since bug 353, it always waits, and for longer.
- **Cost:** While a chain is away, `eth_blockNumber` takes at least a second to fail, and its error is
  `outcome_unknown`, not `unavailable`. If anyone has just sent a transaction there, it takes 8 s, as does the batch
  that holds it.
- **Test:** `TestTheReadsThatGoWithAPromisedSendDoNotDenyIt`, which fails without the fix. The tester's script now
  passes.
