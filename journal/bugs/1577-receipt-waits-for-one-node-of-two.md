# 1577. A receipt waited for only one of the two nodes of its chain

- **State:** fixed
- **Found by:** a review of the guarantees
- **How it showed:** G28's limits said that a receipt could break if that node died together with all sequencers.
- **Cause:** The leader kept one acknowledgement for each chain.
- **Fix:** It keeps one for each node, and waits for both unless one is down or over `lag_limit` behind.
- **Cost:** Receipts are as slow as the slower node, and wait for 300 ms when one falls silent.
- **Test:** `TestAReceiptWaitsForBothNodesOfItsChainWhileBothAreLive`.
