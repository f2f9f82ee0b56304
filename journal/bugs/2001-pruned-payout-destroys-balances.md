# 2001. One pruned payout made a successor destroy a removed chain's balances

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A bystander went from 1,000 ether to 0, though the chain's disk had survived.
- **Cause:** Balances beyond the known supply did not move at all.
- **Fix:** They always move. On the operator's own chains the escrow pays for the unknown payouts. On the others the owners
  go without that much, which is bug 1555.
- **Cost:** None.
- **Test:** `TestAPrunedPayoutCostsARemovedChainsOwnersNothing` failed before the fix.
