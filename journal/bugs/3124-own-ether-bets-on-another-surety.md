# 3124. A chain's own ether buys penalties that another chain's surety pays

- **State:** open
- **Kind:** attack
- **Known issue:** Whoever has a joined chain's own ether can bet on another chain's misses at almost no cost, by a bundle with a leg on each.
  If that chain has a surety, it pays the penalty, and the joined chain's pays nothing (G52).
- **Found by:** an independent check, by reading
- **How it showed:** The manual said that a joined chain's surety repays every promise with a leg there. It repays only what the sureties of the
  missed legs' chains have not. The bets also use up the cover that the other chain has for its users. The ledger loses nothing.
- **Cause:** Fees in a chain's own ether buy a penalty as any others do.
- **Fix:** None. The other order is worse: a chain that misses on purpose would then collect from the joined chain's surety. If both repaid in full,
  neither would gain, but each could harm the other at an equal cost. Or such fees could buy no penalty in a bundle that leaves their chain.
- **Test:** `TestAChainsOwnEtherCostsNoOtherChainItsSurety` is expected to fail.
