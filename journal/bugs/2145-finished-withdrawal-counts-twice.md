# 2145. A finished withdrawal whose payout was pruned counted twice in a successor

- **State:** partly fixed
- **Found by:** an independent tester
- **Kind:** loss
- **Known issue:** If a removed chain has pruned a withdrawal's payout, a successor takes it again from the escrow
  (G51).
- **How it showed:** The escrow was 0, and a bystander had 671 of its 1,000 ether.
- **Cause:** Only the escrow paid for a removed chain's unknown payouts, and the operator's balance kept their source.
- **Fix:** That balance pays first.
- **Cost:** If the payouts had another source, the operator must withdraw that much again. What exceeds both is still cut
  from the owners; see bug 1597. A withdrawal that the operator has paid on still counts twice; see bug 2153.
- **Test:** `TestAPrunedPayoutOfAFinishedWithdrawalLeavesTheEscrowAlone` failed before the fix.
