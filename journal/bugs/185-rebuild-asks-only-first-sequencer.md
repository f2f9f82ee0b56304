# 185. A rebuild asks only the sequencers that have pinged, and loses transactions that the others hold

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After one sequencer had got a new disk, some rebuilds of a chain lost all recent transactions.
- **Cause:** A rebuild can begin before every sequencer has pinged the new process, and asked only those that had. It
  also went on if none of them delivered.
- **Fix:** A rebuild asks every sequencer for transactions, and is tried again unless a majority deliver.
- **Cost:** A chain is not rebuilt while it cannot reach a majority of the sequencers. A paused one delays it by a few
  seconds.
- **Test:** `TestARebuildGetsTransactionsFromASequencerThatHasNotPingedYet` and
  `TestARebuildIsTriedAgainUnlessAMajoritySendTheirTransactions`, which fail without the fix. The tester's script now
  passes.
