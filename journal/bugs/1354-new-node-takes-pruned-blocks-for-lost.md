# 1354. A chain's new node took pruned blocks for lost ones

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After a restart of all nodes, its look-ups of old payments hung.
- **Cause:** The members knew only in memory what they had pruned.
- **Fix:** They note it on their disks, as the chain does, and the chain tells them after a restart too.
- **Cost:** A member writes one small file whenever it prunes a copy.
- **Test:** `TestAPrunedTransactionIsNeverDenied`
