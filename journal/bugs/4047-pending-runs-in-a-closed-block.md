# 4047. For 320 ms of each slot, `pending` ran in a block that had closed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A call that costs more as the first of its block was estimated between a cut-off and its seal. It landed in the
  next block, and ran out of gas.
- **Cause:** The engine's pending state moved on only with a seal or a later leg. The gateway named the end of the promised legs,
  but not the first open block.
- **Fix:** The gateway names that too, and the engine opens the blocks up to it for calls, estimates, traces, simulations and a
  tried bundle that names no block.
- **Cost:** Each such read in those 320 ms runs a block's system calls first. The open block is that of the last heartbeat, as in
  `keelhaul_slots`, and so up to 25 ms old.
- **Test:** `TestEveryTrialAtPendingSeesTheHashOfASealedBlock` and `TestAReadOfAnEVMChainAtPendingNamesTheEndOfThePromisedLegs`.
