# 1835. After a restart of a lone node, another gateway denies a filter that is still kept

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A filter is made and polled at one gateway, and the chain's only node restarts. A second gateway says
  "filter not found", on which viem makes a new filter and misses what came between. The first gateway still serves it.
- **Cause:** A gateway asks only the chain's nodes for a filter, and a restarted node gets a copy only with the next poll at a
  gateway that has one.
- **Fix:** A gateway notices a restart of a node within half a second, and gives it all its copies
  (`ethrpc/restore.go`). No gateway denies a filter until the others have had 2.5 s for that. A restored copy may be
  behind, so its first poll warns of repeats. A gateway that is itself paused or cut off at that time counts as one that
  has restarted.
- **Test:** `TestAGatewayServesAFilterThatOnlyAnotherGatewayKeeps`, which fails without the fix.
- **Cost:** Two small calls a second from each gateway to each node of a chain on which it has served a filter.
