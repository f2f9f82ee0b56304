# 1501. Ether that a contract sent to the deposit vault was lost for good

- **State:** limit
- **Found by:** an independent check, by reading
- **How it showed:** The fix of 1131 refused only direct transfers. It was also reported as 1554.
- **Cause:** Nothing counted what the vault gained otherwise.
- **Fix:** From release 5 on, the record counts it as stray, `collateral refund` returns it, and a removal stops for it.
  [The sum](../sum-of-all-ether.md) says why that needs the operator.
  From release 6 on, a new EVM chain's vault has ten bytes of code, which revert unless the caller is the transaction's sender.
  No chain takes EIP-7702, so no contract can be that.
- **Cost:** A kind of operator transaction, and a field of a chain. A deposit counts once its hash is in a block, so a transfer that ran
  out of gas in that code would have made ether. The rules therefore demand 21 gas for it. The floor of EIP-7623 leaves that much in
  every transfer that `collateral deposit` has ever signed.
- **Test:** `TestEVMChains` (vault), `TestADepositHasTheGasForTheVaultsCode`, `TestOnlyAnEVMChainThatJoinsUnderRelease6GuardsItsVault`,
  `TestEtherThatAContractPaysToTheDepositVaultCanBeRefunded`
- **Limit:** `SELFDESTRUCT` runs no code of its recipient, and an older chain cannot get code without a block that stock geth would
  reject. That ether waits for the operator. [An automatic refund](../refund-to-the-sender.patch) to a block's only sender was built and
  dropped. The vault's gain is only the chain's word (bug 1563), so in a unit test one false credit moved the chain's whole supply to that
  sender's balance. The sender may also be a relayer, and a block with two senders does not say who paid.
