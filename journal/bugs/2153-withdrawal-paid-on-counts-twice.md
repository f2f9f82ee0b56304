# 2153. A finished withdrawal counts twice in a successor if the operator has paid it on

- **State:** open
- **Found by:** an independent tester
- **Kind:** loss
- **Known issue:** If the operator has paid a withdrawal on from a removed chain that pruned its payout, a successor
  takes it again from that chain's owners (G51).
- **How it showed:** As in bug 2145, but the operator paid the returned 600,000 ether out to another chain. The escrow
  was 0, requests got `collateral_exhausted`, and a bystander had 671 of its 1,000 ether.
- **Cause:** The later payout takes the backup's balance, so the escrow and then all owners pay for the pruned one,
  although the chain owes that sum to the operator itself.
- **Fix:** None was built. A set-off against what the chain owes the operator is left to try.
- **Test:** `TestAWithdrawalThatWasPaidOnLeavesTheEscrowAlone` is expected to fail.
