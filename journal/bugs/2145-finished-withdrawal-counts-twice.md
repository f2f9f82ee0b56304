# 2145. A finished withdrawal whose payout was pruned counted twice in a successor

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The escrow was 0, and a bystander had 671 of its 1,000 ether.
- **Cause:** Only the escrow paid for a removed chain's unknown payouts, and the operator's balance kept their source.
- **Fix:** [The cashbook](../cashbook.md). The withdrawal and its payout are rows of it, whatever the chain has pruned.
- **Cost:** None.
- **Test:** `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
