# 3242. `keelhaul leave` can take a disk that differs from the final blocks

- **State:** open
- **Found by:** an independent check, by reading
- **Kind:** wrong answer
- **Known issue:** `keelhaul leave` compares only the height of its disk with settlement's, and goes on with a warning if settlement takes over 3 s.
  So an old disk, or one with blocks that a successor has undone, can bring withdrawn ether back onto the departed chain.
- **No test:** It has not been reproduced yet.
- **How it showed:** `cmd/keelhaul/moving.go` drops the final block's hash. The joining test also tries again after that warning, even if the old disk was taken.
- **Cause:** A chain must be able to leave a dead network, and silence is taken for that.
- **Fix:** None. Compare the hash, and ask for a flag when settlement is silent.
- **Cost:** none
- **Test:** None.
