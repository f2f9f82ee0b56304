# 1563. The sequencers take an EVM chain's credits on trust

- **State:** open
- **Found by:** an independent check, by reading
- **Kind:** attack
- **Known issue:** An EVM chain's credits, and any chain's fees, are taken on trust. So whoever runs a chain can withdraw its users' ether: with a
  surety, at most that much in each look-back.
- **How it showed:** A false credit gets promises for legs that cannot pay. Slow contracts can also close the chain to
  others.
- **Cause:** Only the chain runs contracts.
- **Fix:** None. Those legs are misses of that chain, which it could cause anyway, and its surety repays them; see bug 1518.
  Its standby or a proof from its state would prove nothing, since the same team makes those. The sequencers would have to
  run each block themselves. A price for gas that is not final was not tried.
  [An attempt](../plausible-credits.patch) dropped the credits of empty blocks, and those beyond the chain's supply. This bug's
  test then held, but beside one transfer of 0 wei a false credit of the whole supply still reached the sequencers.
- **Test:** `TestAnEVMBlockWithoutTransactionsCreditsNobody` is expected to fail.
