# 149. A withdrawal falls due while the sequencers are down, and a promise that is recorded afterwards has no reserve

- **State:** open
- **Found by:** an independent tester
- **How it showed:** The sequencers died with a promise that was neither delivered nor recorded. The operator withdrew
  the whole escrow, and the sequencers returned after the look-back. With no bond, the penalty became a debt.
- **Cause:** A withdrawal falls due by height alone. Nothing in the record says that the promise log is complete.
- **Fix:** None yet, and no code was tried. Making withdrawals wait for blocks that await statements (bug 64) misses
  exactly the promises that break, because their legs never landed. A fix needs the record to say that the sequencers
  had seen the announcement and had no more statements. Withdrawals would then wait for as long as the sequencers are
  down, which changes the record's format and the documented due date.
- **Cost:** none
- **Test:** `TestAWithdrawalLeavesThePenaltyOfAPromiseThatIsRecordedLate` is expected to fail.
- **Known issue:** If all sequencers stay down for 390 settlement blocks while the operator withdraws the escrow, their
  last unrecorded promises have no reserve. The bond pays them, and what it cannot pay becomes a debt. A holder who
  claims in time is paid before the withdrawal.
