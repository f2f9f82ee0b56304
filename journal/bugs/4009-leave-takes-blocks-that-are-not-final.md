# 4009. `keelhaul leave` takes blocks that are not final, so a withdrawal in them is lost on both sides

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A withdrawal of 60 ether was sealed while settlement was down. The new chain had the ether in its vault, and the ledger had
  nothing.
- **Cause:** Every sealed block was taken.
- **Fix:** The chain leaves with exactly the final block, once that has stood for three settlement blocks. The command refuses while a node of the
  chain runs, and asks settlement again before the directory appears. Without settlement, it lists each withdrawal, deposit and payout in a block that
  may not be final.
- **Cost:** About 3 s more. Transactions in blocks that were not final must be sent again, and their promises are paid.
- **Test:** `TestAChainLeavesWithExactlyItsFinalBlocks`.
