# 3105. An engine that loses its disk behind a backlog of slow contracts misses deadlines

- **State:** open
- **Kind:** broken promise
- **Known issue:** If the only engine of an EVM chain loses its disk while slow contracts keep the chain at its bound on gas, promises break and are paid, although the engine is back at once. A standby's engine should prevent that.
- **No test:** It needs a minute of the slowest contracts at a known speed.
- **Found by:** an independent check of results and pruning
- **How it showed:** A client sent a leg of 16.7 million gas (0.9 s) every 0.7 s, until the final block was 17 s behind. Then the engine's disk was wiped. The import of the copy took 0.3 s,
  and 16 of 57 promises were broken. A run beside it, with a longer backlog and no fault, broke none.
- **Cause:** The backlog may take two thirds of the grace period, and the blocks after the copy another half. The two bounds know nothing of each other.
- **Fix:** None was tried. The copy could be renewed sooner while the backlog is long, or the gas since the copy could count toward the bound.
- **Test:** None.
