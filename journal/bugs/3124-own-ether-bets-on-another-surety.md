# 3124. A chain's own ether buys penalties that another chain's surety pays

- **State:** open
- **Kind:** attack
- **Known issue:** Whoever has a joined chain's own ether can bet on another chain's misses at almost no cost, by a bundle with a leg on each.
  If that chain has a surety, it pays the penalty, and the joined chain's pays nothing (G52).
- **Found by:** an independent check, by reading
- **How it showed:** The manual said that a joined chain's surety repays every promise with a leg there. It repays only what the sureties of the
  missed legs' chains have not. The bets also use up the cover that the other chain has for its users. The ledger loses nothing.
- **Cause:** Fees in a chain's own ether buy a penalty as any others do.
- **Fix:** None. The other chain still pays only for its own misses, and within its budget. The record has no promise's fees, and cannot tell whose
  the beneficiary is, so each cure in its rules lets a hostile chain take an innocent one's ether at will:
  - If the joined chain's surety repaid first, or half, a chain that misses on purpose would collect from it.
  - If both repaid in full, that chain would get its own part back as the beneficiary. It could move the joined chain's surety to the escrow for its fees alone.

  The cure belongs in admission. For each chain of a bundle, sum the fees without those on *other* joined chains, and let the least sum buy the
  penalty. Two joined chains then still get one. But both clients reject a receipt below what the base fees buy, so `keelhaul_network` must name the
  joined chains, and the clients' checks and prices, quotes and splits must all follow. Lowering the penalty only to that floor would cure nothing, since more legs and
  data raise it for free.
- **Test:** `TestAChainsOwnEtherCostsNoOtherChainItsSurety` is expected to fail.
