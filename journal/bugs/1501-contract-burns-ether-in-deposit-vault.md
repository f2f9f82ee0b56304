# 1501. Ether that a contract sent to the deposit vault was lost for good

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** Ether that a contract sends to the deposit vault comes back only if the operator refunds it (G51).
- **How it showed:** The fix of 1131 refused only direct transfers. It was also reported as 1554.
- **Cause:** Nothing counted what the vault gained otherwise.
- **Fix:** From release 5 on, the record counts it as stray, `collateral refund` returns it, and a removal stops for it.
  [The sum](../sum-of-all-ether.md) says why that needs the operator.
- **Cost:** A kind of operator transaction.
- **Test:** `TestEtherThatAContractPaysToTheDepositVaultCanBeRefunded`
- **Still open:** The owner must ask the operator, and what was sent before release 5 is not counted. [An automatic
  refund](../refund-to-the-sender.patch) to a block's only sender was built and dropped. The vault's gain is only the
  chain's word (bug 1563), so in a unit test one false credit moved the chain's whole supply to that sender's balance. The
  sender may also be a relayer, and a block with two senders does not say who paid.
