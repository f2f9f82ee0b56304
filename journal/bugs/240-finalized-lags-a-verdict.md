# 240. `finalized` is behind a block that an oracle has already judged

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** Just after an `honored` verdict, `finalized` was before the promise's block in 26 of 90 reads.
- **Cause:** A chain asks settlement only every 100 ms which blocks are final, and answered from its last status. A
  first fix waited for a newer status. But a leader of settlement that has been replaced answers until it notices, and
  even a true leader may apply a block later than an oracle does.
- **Fix:** While a sealed block is not known to be final, a read of `finalized` or `safe` waits until it is, or for a
  proven status. For that, the chain's next question asks the leader to find the record's end with a majority of the
  members, as a member does for an oracle. That needs no trust in a leader or a clock. The first status that reaches
  this end names the question that it proves. If none comes within 1 s, the read gets `unavailable`. Beyond 64 waiting
  reads the wait is 400 ms, or none while settlement is overdue. To wait until every sealed block is final would be as
  exact, but would hold half of these reads for up to a second, and so let a few clients keep the others out.
- **Cost:** About half of those reads take 100 to 200 ms longer. While a chain is cut off from settlement, or settlement
  has no majority, they fail. New fields in two messages.
- **Test:** `TestFinalizedIsNotBehindWhatAnOracleHasSaid`, `TestAChainThatIsCutOffFromSettlementNamesNoFinalizedBlock`
  and `TestFinalizedIsNotBehindWhileSettlementChangesItsLeader`, which fail without the fix.
  `TestAStatusIsProvenOnlyOnceItReachesTheEndThatAMajorityConfirms` and
  `TestFinalizedIsAnsweredOnceSettlementProvesThatNoMoreIsFinal` check the proof.
