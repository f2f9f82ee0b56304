# 1830. After a pause of its node, a filter skipped a block

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 15 of 60 filters that were polled at two gateways in turn lost a block, with no error.
- **Cause:** The fix of 424 undoes a move that no node has confirmed. A paused node took the move and not its undoing,
  and a poll that had waited over 8 s answered `[]` without sending that again.
- **Fix:** Such a poll first gives a node its copy.
- **Cost:** None. A poll that ends in an error can still leave the node ahead.
- **Test:** `TestAPollThatAPauseHasMadeLateLeavesItsChangesToAnyGateway`
