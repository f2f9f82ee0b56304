# 3100. A backlog of slow legs that read their parent's hash earns penalties

- **State:** fixed
- **Found by:** an independent check of results and pruning
- **How it showed:** On a chain with slots of 1 s, one client sent a leg each second that multiplies points of BLS12-381 for 16.7 million gas (0.9 s), and then reads
  `BLOCKHASH(NUMBER - 1)`. The chain sealed a block every 2.2 s, and 5 of 28 promises were broken and paid, with no fault. Without that read, all 60 were honored.
- **Cause:** The executor began each block before its parent was sealed, so on a stand-in for the hash. A leg cannot be stopped, and so each ran twice, one run after the other.
  The bound on gas allows for one.
- **Fix:** An executor that is two blocks behind waits up to 500 ms for the parent's seal before it runs ahead. One that keeps up never waits. A slower seal can still cost one leg, but takes
  gas of its own, which the bound counts at the speed of the slowest contracts. Giving up a leg once it reads the hash would not do, since that may be its last step.
- **Test:** `TestABacklogOfLegsThatReadTheirParentsHashIsExecutedOnce`.
