# 2154. A successor returns a balance that was paid out, if lost balances settled that payout

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** An owner on a removed chain with a surety had 6,748 ether where he owned 5,999. Other users bore that.
- **Cause:** Lost balances settle his advance although the chain still owes him that sum. Nothing is prepaid then, so
  the fix of 2147 takes nothing back.
- **Fix:** [The cashbook](../cashbook.md). A removal is one step, and a disk that has the payout of a returned balance or
  surety has the whole removal. Without that, the chain has not left. No recovery makes set-offs or refunds any more.
- **Cost:** After a lost removal, the operator runs `remove-chain` again.
- **Test:** `TestARemovalCountsInASuccessorWhollyOrNotAtAll`, `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
