# 2803. Calls of a deleted account run at 2.5 million gas a second

- **State:** fixed
- **Found by:** an independent check, by reading the code and then timing it
- **How it showed:** An account was paid, created and destroyed. 130 blocks later, a loop of `DELEGATECALL` to it ran at 2.5 million gas a second, and stock
  geth imported that block at 32, on a busy machine. The bound on gas that is not final assumes 13, so anyone could make the chain miss its deadlines.
  On a network with slots of 1 s, up to 20 such legs of 16 million gas broke the next promise, which was paid. With the fix it was honored.
- **Cause:** The library's state remembers no missing account, and asks its reader at each use, which costs 100 gas. Its import has a cache there, and an open block had
  none. The flat copy of the state finds a deleted account by walking its 128 layers.
- **Fix:** An open block answers from the reads that it notes anyway. The loop now runs at 61 million gas a second, beside geth's 45.
- **Test:** `TestAMissingAccountIsReadOnce`. `BenchmarkSlowContracts` has such a loop too.
