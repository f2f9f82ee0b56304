# 149. A withdrawal falls due while the sequencers are down, and a promise that is recorded afterwards has no reserve

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The sequencers died with a promise that was neither delivered nor recorded. The operator withdrew
  the whole escrow, and the sequencers returned after the look-back. With no bond, the penalty became a debt.
- **Cause:** A withdrawal fell due by height alone. Nothing in the record said whether the promise log was complete.
- **Fix:** While a withdrawal is announced, the sequencers tell settlement's leader their last promise and the
  settlement height of their book. Unless the leader has every promise from before the sequencers saw the announcement,
  it puts a hold in the block, and the rules skip the withdrawals there.
- **Cost:** A withdrawal waits for as long as the sequencers are down, and may wait a block under a new leader. A new
  action within version 3 of the record, and new fields on the wire. A block takes 4,095 actions of clients, not 4,096.
  At first the fix also held a withdrawal for ever once every key was retired; see bug 232.
- **Test:** `TestWithdrawalsAreHeldUntilTheEarlierPromisesAreRecorded` and
  `TestAWithdrawalLeavesThePenaltyOfAPromiseThatIsRecordedLate`, which fail without the fix. The tester's script passes
  after one change: it also restarts the chain that it killed, since restarted sequencers now wait for every chain.
