# 1941. After a power cut, the members waited for a chain that had been removed

- **State:** fixed
- **Found by:** seed 30 of the simulation of whole nodes
- **How it showed:** `remove-chain` had succeeded, and all members lost power at once. Settlement stayed down, and asked
  for that chain's node, whose certificate was revoked.
- **Cause:** The record that the members had saved still listed the chain, and they apply the rest of their log only
  after an election. The fix of bug 1852 made them await every such chain.
- **Fix:** Members and sequencers await no chain that `network.toml` lists as revoked. A file that has gone back lacks
  that entry too, so 1852 stays fixed.
- **Cost:** none
- **Test:** `TestMembersAwaitNoChainThatTheOperatorHasRemoved`, which fails without the fix, and
  `TestRestartedMembersDoWithoutAChainThatHasLeft`
