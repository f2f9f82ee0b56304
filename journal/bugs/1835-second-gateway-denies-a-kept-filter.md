# 1835. After a restart of a lone node, another gateway denies a filter that is still kept

- **State:** open
- **Found by:** an independent check
- **How it showed:** A filter is made and polled at one gateway, and the chain's only node restarts. A second gateway says
  "filter not found", on which viem makes a new filter and misses what came between. The first gateway still serves it.
- **Cause:** A gateway asks only the chain's nodes for a filter, and a restarted node gets a copy only with the next poll at a
  gateway that has one.
- **Fix:** None has been tried. Gateways would have to ask each other, or give a restarted node their copies. A chain with
  a standby keeps the filter through a restart of one node.
- **Test:** `TestAGatewayServesAFilterThatOnlyAnotherGatewayKeeps`, which is expected to fail.
