# 2143. A successor refunded a set-off twice, out of another user's ether

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Two users with 3,000 ether each got 4,000 and 2,000.
- **Cause:** The fix of 2082 filled a balance up again that its owner had paid on.
- **Fix:** [The cashbook](../cashbook.md). A removal is one step, and a disk that has the payout of a returned balance or
  surety has the whole removal. Without that, the chain has not left. No recovery makes set-offs or refunds any more.
- **Cost:** After a lost removal, the operator runs `remove-chain` again.
- **Test:** `TestARemovalCountsInASuccessorWhollyOrNotAtAll`, `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
