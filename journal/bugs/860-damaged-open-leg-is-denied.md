# 860. A chain denies a promised leg that its disk has damaged

- **State:** fixed
- **Found by:** the simulation of whole nodes
- **How it showed:** A sector of a running chain's log was wiped, in a block that was still open. A wallet then sent one
  of that block's legs again, and got `nonce_too_low`, which invites paying twice. The promise was kept.
- **Cause:** A chain denies no transaction until a repair has ended. But a repair fetches only final blocks, and counted
  the loss of a later one as mended too.
- **Fix:** The chain remembers how many legs it wrote to each block that is not final. A repair counts only if the block
  store still has them all.
- **Cost:** After such damage, look-ups that find nothing get `unavailable` until the block is final or the node restarts.
- **Test:** `TestADamagedLegIsNotDeniedBeforeItsBlockIsFinal`, which fails without the fix.
