# 3122. `remove-chain --keeps-state` does not say that it abandons withdrawals

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** It counted waiting and held withdrawals as ether "which their owners should withdraw". An operator who then gave `--abandon`
  would believe that those balances live on. But they are in the vault of the new chain, and no refund is possible once the chain has left.
- **Cause:** The whole supply was one loss.
- **Fix:** The refusal names the ether in the vault apart, and the refund.
- **Test:** `TestAChainThatKeepsItsStateNamesTheEtherInItsVault`
