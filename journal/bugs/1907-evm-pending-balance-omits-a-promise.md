# 1907. In a partition, an EVM chain's pending balance omits a promised payment

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A gateway and one of the chain's two nodes were cut off from the sequencers, and gave the old
  balance.
- **Cause:** Without a leader, the gateway trusted the node to have every receipt's legs. Its twin may have taken them.
- **Fix:** No node is trusted so. A lone one was, until a receipt left before its chain had the legs.
- **Cost:** Pending balances and estimates wait up to 3 s for a leader, and then get `unavailable`, as
  nonces do.
- **Test:** `TestNoNodeGivesAPendingBalanceWithoutALeader`, which fails without the fix.
