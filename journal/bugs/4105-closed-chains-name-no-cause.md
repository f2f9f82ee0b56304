# 4105. All chains refused everything as `chain_lagging`, and no node said why

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With the disks of settlement's members 90% full, every request was refused for 56 s, and no node logged a line.
- **Cause:** A chain's node reports that it is stalled when the members lack room for its blocks, which is the likely cause. That
  was one bit for four causes, and the leader had nine more ways to close a chain, none of which returned a reason.
- **Fix:** Each way returns a `protocol.Closure`, and a chain's node names its own. The refusal says it, `keelhaul status` and
  `/status` show it, and the leader logs one line once a chain has been closed for a second, and one when it opens.
- **Cost:** One more field in three messages, which is left out while a chain is open. The reason stays `chain_lagging`, on which
  clients depend. Nodes of release 6 name no cause.
- **Test:** `TestALeaderSaysOnceWhyAChainGetsNoPromises` and `TestARefusalSaysWhatCanBeChanged`.
