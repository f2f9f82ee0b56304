# 600. A member whose record is cut short while it runs can call a verdict `pruned`

- **State:** open
- **Found by:** the simulation of whole nodes, with seed 187 at `60bcabc1`
- **How it showed:** A running member's file of the record was cut to 512 bytes. The member filled one hole and stayed
  ready. Later it answered `pruned` for the verdict on an early promise, all through 30 s of asking, although it had
  pruned nothing.
- **Cause:** Not found yet.
- **Test:** `TestSeeds` in `internal/testing/sim/whole` counts a seed that shows this, and does not fail it.
- **Known issue:** If a member's record is cut short while it runs, it can answer `pruned` for a verdict that it should
  have. Ask another node.
