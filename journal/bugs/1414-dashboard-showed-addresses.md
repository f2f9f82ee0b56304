# 1414. The public dashboard showed a node's private addresses and paths

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** While geth was down, it quoted the Engine API's address.
- **Cause:** It passed on each node's problem in the node's own words.
- **Fix:** It says only that the node has a problem. `keelhaul status` has the words.
- **Test:** `TestOnlyTheOperatorSeesAProblemInANodesOwnWords`
