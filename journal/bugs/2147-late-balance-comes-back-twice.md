# 2147. A successor returned the rest of a balance that its owner had paid out already

- **State:** fixed
- **Found by:** a randomized test
- **How it showed:** An owner on a removed chain with a surety gained 219 wei from the escrow.
- **Cause:** Another's advance had held a part of its balance back, so the escrow prepaid its payout. That part came later
  all the same.
- **Fix:** [The cashbook](../cashbook.md). A removal is one step, and a disk that has the payout of a returned balance or
  surety has the whole removal. Without that, the chain has not left. No recovery makes set-offs or refunds any more.
- **Cost:** After a lost removal, the operator runs `remove-chain` again.
- **Test:** `TestARemovalCountsInASuccessorWhollyOrNotAtAll`, `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
