# 2083. A withdrawal whose payout was pruned counted twice in a successor

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Every request got `collateral_exhausted`.
- **Cause:** The fix of 2001 took a removed chain's unknown payouts from the escrow, and left the withdrawal announced.
- **Fix:** That amount cancels as much of the announced withdrawals.
- **Cost:** If the payouts had another source, the operator must announce that part again. The ether stays in the escrow.
- **Test:** `TestAPrunedWithdrawalLeavesTheEscrowOnce` failed before the fix.
