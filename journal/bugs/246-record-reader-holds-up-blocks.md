# 246. Anyone who asks for a pruned block can hold up a member's next block

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** It was not shown on a network. `/record/v1` sorted the ledger's accounts under the lock that a new
  block needs. On busy cores, that took 0.14 s for 100,000 accounts that had been paid, and 2.3 s for a million.
- **Cause:** The whole checkpoint was encoded under the lock.
- **Fix:** The state is only copied under the lock, and is sorted and encoded afterwards.
- **Cost:** None. The copy still takes time for each account, and a member still sorts for its own checkpoints.
- **Test:** `TestAReaderOfAPrunedRecordHoldsUpNoBlockWhileTheAccountsAreSorted`, which fails without the fix.
