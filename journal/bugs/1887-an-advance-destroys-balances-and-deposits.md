# 1887. One advance made a successor destroy a removed chain's balances, or a deposit

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A chain credited a payout after the backup, and was removed. All its balances were gone, in one case with
  no word in the plan. A deposit from such a chain was listed as kept, and was nowhere.
- **Cause:** The supply leaves out advances. Balances beyond it did not move at all, and a deposit was cut after it was listed.
- **Fix:** On the operator's own chains, advances count at once. On the others they count as far as balances settle them,
  including those of other removed chains. What is left there is bug 1555: the plan names it, and only that much is lost.
  A deposit is listed with the amount that was kept.
- **Cost:** None.
- **Test:** `TestAnAdvanceCostsARemovedChainsOwnersNoMoreThanItself` and `TestASuccessorKeepsADepositThatAnAdvanceHasPaid`
  failed before the fix.
