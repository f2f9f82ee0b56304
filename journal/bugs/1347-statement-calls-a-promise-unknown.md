# 1347. A statement gave an honored promise the status `unknown`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The promise was recorded late, and the block with its leg was pruned before it. Its look-up gave null.
- **Cause:** A verdict was always worked out again from the legs' blocks.
- **Fix:** If those are pruned, the verdict is read from the block that gave it.
- **Test:** `TestAPromiseKeepsItsVerdictWhenOnlyItsLegsBlockIsPruned`
