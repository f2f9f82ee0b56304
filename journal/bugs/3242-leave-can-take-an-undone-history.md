# 3242. `keelhaul leave` can take a disk that differs from the final blocks

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** `leave` compared only the height of its disk with settlement's, and went on with a warning if settlement took over 3 s. So an old disk,
  or one with blocks that a successor had undone, could bring withdrawn ether back. The joining test tried again after that warning.
- **Cause:** A chain must be able to leave a dead network, and silence was taken for that.
- **Fix:** The disk must lead through the final block's hash, and call no later block final. Silence is an error.
- **Cost:** Leaving a dead network needs `--lose-chain-blocks`.
- **Test:** `TestAChainJoinsAndLeavesWithItsState`, which no longer tries again.
