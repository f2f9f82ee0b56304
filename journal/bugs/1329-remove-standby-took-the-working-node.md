# 1329. `remove-standby` removed a chain's only working node

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The chain's own node was cut off. After the removal the head fell from 13 to 2, and final payments read
  as null.
- **Cause:** The node stayed ready however long it heard nobody, and stopped proving its reads current once its file had no
  twin.
- **Fix:** A node with a twin is not ready after 3 s without a settlement status. It goes on proving its reads until
  settlement has answered a question from after the removal. The command needs the remaining node ready, linked and at the
  final block.
- **Test:** `TestANodeThatIsCutOffDoubtsItselfAlsoAfterItsTwinIsRemoved`,
  `TestANodeIsRemovedOnlyIfTheRestHoldsEveryFinalBlock`
