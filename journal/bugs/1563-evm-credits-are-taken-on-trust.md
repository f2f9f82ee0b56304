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
  **Users of such a chain are less safe than under release 5**, where no ether left it without the operator's signature. One forged withdrawal of
  the whole supply now takes a surety in each look-back, by default about 220 times a day. No pause stops it once it waits, nothing alerts the
  operator, and the surety goes back to its payer at the removal. On a network of real processes, an account of a chain that had brought its own
  ether took all 5 ether of another's payout in two periods, against a surety of 3. Three cures were weighed, and none was built:
  - The book could refuse credits beyond what legs have debited. That shields only idle balances, not contracts or ether on its way, and each
    import takes the chain's table on trust anyway.
  - A cap for all time, which the operator raises, restores release 5's bound but for one surety. Users then need the operator again.
  - Members could execute each block. Only that is whole, and it makes settlement run every chain's contracts.
- **Test:** `TestAnEVMBlockWithoutTransactionsCreditsNobody` is expected to fail.
