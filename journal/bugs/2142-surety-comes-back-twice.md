# 2142. A successor returned a removed chain's surety a second time

- **State:** fixed
- **Found by:** a randomized test
- **How it showed:** A guarantor who had paid its returned surety out got it again, from the escrow or from others' lost
  balances.
- **Cause:** The recovery prepaid that payout, and only the first block released the surety.
- **Fix:** [The cashbook](../cashbook.md). A removal is one step, and a disk that has the payout of a returned balance or
  surety has the whole removal. Without that, the chain has not left. No recovery makes set-offs or refunds any more.
- **Cost:** After a lost removal, the operator runs `remove-chain` again.
- **Test:** `TestARemovalCountsInASuccessorWhollyOrNotAtAll`, `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
