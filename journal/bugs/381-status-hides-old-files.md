# 381. After `remove-gateway`, `status` no longer names the nodes that lack the new `network.toml`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The new file reached one host of three. Ten nodes lacked it, and `keelhaul status` said "All 15
  nodes are ready".
- **Cause:** A node's `removedGateways` also counted the removals that it had heard of from other nodes, which it
  forgets at a restart. Since the fix of bug 39, nearly every node hears of one within a second.
- **Fix:** It counts only those that the node's file lists.
- **Cost:** None.
- **Test:** `TestTheStatusCountsOnlyTheRemovedGatewaysThatTheFileLists`, which fails without the fix.
