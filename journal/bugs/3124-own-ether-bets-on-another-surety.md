# 3124. A chain's own ether buys penalties that another chain's surety pays

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Whoever had a joined chain's own ether could bet on another chain's misses at almost no cost, by a bundle with a leg on
  each. That chain's surety paid, and the bets used up its cover.
- **Cause:** Fees in a chain's own ether bought a penalty as any others did.
- **Fix:** From release 7 on, such fees do not count if another of the bundle's chains has a surety. The floor stays, because clients of
  release 6 and the rule for splits hold each receipt to it. So the legs on the chain with the surety must pay for that floor, and get
  `underpriced` otherwise, after which both clients sign again. No change of the record could cure it: if the joined chain's surety repaid
  first, a chain that misses on purpose would collect from that.
- **Cost:** Such a bundle pays about twice the base fee on the other chain, and is signed a second time. The fix caused [bug 4262](4262-quotes-count-own-ether.md).
- **Test:** `TestAChainsOwnEtherBuysNothingThatAnotherChainsSuretyRepays`. It replaces a test of the record, which sees no fees.
