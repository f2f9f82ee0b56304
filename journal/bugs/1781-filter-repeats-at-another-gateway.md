# 1781. After a fault, a filter silently repeated blocks at another gateway

- **State:** fixed
- **Found by:** the simulation, before any release had it
- **How it showed:** In 4 of 60 seeds, a filter gave a block that did not follow the one before.
- **Cause:** With the fix of 1342, a gateway went on from the newest copy that it could find, which may not be the newest.
- **Fix:** Changes leave only once a node has the next version. A gateway that cannot prove its copy the newest says so once.
- **Cost:** One `outcome_unknown` for each filter after a restart of a lone node, even if it is polled at only one gateway.
- **Test:** `TestAFilterSaysOnceThatItMayRepeatAndSkipsNothing`, `TestSeeds`
