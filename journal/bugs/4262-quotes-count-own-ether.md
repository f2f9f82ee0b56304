# 4262. Both clients quote wrongly for a bundle of a joined chain and a chain with a surety

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A quote of 0.04 ether got 0.0219, one of 0.3 got `underpriced`, and one with a tip said `exposure_limit` for what was
  on sale.
- **Cause:** After the fix of bug 3124, the clients still counted all fees, and the book lowered a quote's `maxPenalty` to make up for that.
- **Fix:** `keelhaul_quote` says which legs have own ether and a surety, and both clients count and raise prices as the book does. A request
  whose fees were to buy its `penalty` gets `underpriced`, and not less, so a client signs it again.
  Above about 0.25 ether that price was over the default highest gas price, so the request failed although its quote had succeeded. With a `penalty`, a refusal
  can now raise a chain's legs to the price at which they alone buy it. The client works that out itself, so a gateway that lies gains at most that.
- **Cost:** A client of release 6 quotes too high a penalty for such a bundle. That refusal's text still speaks of demand.
- **Test:** `TestAQuoteCountsNoOwnEtherBesideAnotherChainsSurety` and `TestAChainsOwnEtherBuysNothingThatAnotherChainsSuretyRepays`.
  `TestARequestPaysThePriceThatItsQuoteNames`, and its like in the SDK.
