# 240. `finalized` is behind a block that an oracle has already judged

- **State:** partly fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** Just after an `honored` verdict, `finalized` was before the promise's block in 26 of 90 reads.
- **Cause:** A chain asks settlement only every 100 ms which blocks are final, and answered from its last status.
- **Fix:** While a sealed block is not known to be final, a read of `finalized` or `safe` waits for a status that was
  asked for after the read began. If none comes within 1 s, it gets `unavailable`. Beyond 64 waiting reads the wait is
  300 ms, or none while settlement is overdue. One case is left. A leader of settlement that has been replaced answers
  until it notices, which normally takes at most 300 ms, and its status looks new. Only a wait until every sealed block
  is final needs no such trust. That would hold about half of these reads for up to a second, each on a connection of a
  gateway, and so let a few clients keep all other reads out.
- **Cost:** About half of those reads take 100 to 200 ms longer. While a chain is cut off from settlement, or settlement
  is down, they fail.
- **Test:** `TestFinalizedIsNotBehindWhatAnOracleHasSaid` and
  `TestAChainThatIsCutOffFromSettlementNamesNoFinalizedBlock`, which fail without the fix. With the first form of the
  fix, none of 90 reads on the real system was behind. `TestFinalizedIsNotBehindWhileSettlementChangesItsLeader` is
  expected to fail.
- **Known issue:** For a moment after settlement has changed its leader, `finalized` can name the block before one that
  an oracle has judged. The block that it names is always final.
