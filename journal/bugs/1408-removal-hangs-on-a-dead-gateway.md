# 1408. `remove-chain` hung if its gateway died

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It retried for ever, with the chain closed and another gateway up.
- **Cause:** The follower had one gateway, and no limit.
- **Fix:** It turns to the next gateway after each failure, and the command gives up after 150 s of failures without a
  block.
- **Cost:** None.
- **Test:** `TestAFollowerLeavesADeadGatewayOrGivesUp`
