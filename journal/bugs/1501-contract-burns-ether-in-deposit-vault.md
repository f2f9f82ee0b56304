# 1501. Ether that a contract sent to the deposit vault was lost for good

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **How it showed:** The fix of 1131 refused only direct transfers. It was also reported as 1554.
- **Cause:** Nothing counted what the vault gained otherwise.
- **Fix:** From release 5 on, the record counts it as stray, `collateral refund` returns it, and a removal stops for it.
  [The sum](../sum-of-all-ether.md) says why that needs the operator.
- **Cost:** A kind of operator transaction.
- **Test:** `TestEtherThatAContractPaysToTheDepositVaultCanBeRefunded`
- **Still open:** The owner must ask the operator, and what was sent before release 5 is not counted.
  No automatic refund was built. The record has a block's transactions and the vault's gain, but not which call paid. The sender
  may be a relayer, and the contract may have destroyed itself, so a refund to either could lose for good what now only waits.
