# 1597. A successor can misplace ether once most members have lost data

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** The members and oracles went back to before a penalty that its owner had paid out. The plan asked
  for `--misplace-ether`. The simulation gave that flag whenever asked, and then left the sum of payouts unchecked.
- **Cause:** A chain's header lists its payouts, but not the penalties that they came from. That ether exists twice
  until the penalty is claimed again.
- **Fix:** [The cashbook](../cashbook.md). The disk that has a payout has the ledger that made it, so no advance arises, and
  `--misplace-ether` is gone. The simulation allows no difference in the sum any more.
- **Cost:** A page for each block that moves ether, on every member and chain node.
- **Test:** `TestASuccessorPutsAllEtherWhereItBelongs`, `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
