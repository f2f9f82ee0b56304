# 2146. An advance takes the balance of a chain that was removed after its payout

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Lost blocks had removed two chains, and only the second one's balances survived. A user had paid out
  its 1,000 ether from the first, and got 0 of its 1,000 from the second.
- **Cause:** Known balances settle an advance before lost ones do. No disk says when a balance came back.
- **Fix:** [The cashbook](../cashbook.md). A removal is one step, and a disk that has the payout of a returned balance or
  surety has the whole removal. Without that, the chain has not left. No recovery makes set-offs or refunds any more. [Refunds
  by the times of blocks](../refund-by-block-times.patch) had been tried, and paid 500 wei where 200 were proven.
- **Cost:** After a lost removal, the operator runs `remove-chain` again.
- **Test:** `TestARemovalCountsInASuccessorWhollyOrNotAtAll`, `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
