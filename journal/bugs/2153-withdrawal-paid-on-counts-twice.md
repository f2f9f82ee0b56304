# 2153. A finished withdrawal counts twice in a successor if the operator has paid it on

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** As in bug 2145, but the operator paid the returned 600,000 ether out to another chain. The escrow
  was 0, requests got `collateral_exhausted`, and a bystander had 671 of its 1,000 ether.
- **Cause:** The later payout takes the backup's balance, so the escrow and then all owners pay for the pruned one,
  although the chain owes that sum to the operator itself.
- **Fix:** [The cashbook](../cashbook.md). The withdrawal and its payout are rows of it, whatever the chain has pruned.
- **Cost:** None.
- **Test:** `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
