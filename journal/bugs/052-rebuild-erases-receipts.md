# 52. A chain that restarts on an old disk erases every transaction and Ethereum receipt

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** After a restart on a disk that lacked one final block, all receipts answered `pruned`, even those
  that the disk had held.
- **Cause:** A rebuild erased the log, and wrote settlement's blocks, which have only hashes. A damaged checkpoint
  erased the log too.
- **Fix:** A rebuild keeps every block that agrees with settlement, and appends the rest. It fills those with the
  transactions from its own withdrawn blocks, from intact records beyond damage in its log, and from the logs of all
  sequencers. A log record whose length is damaged is found again by its checksum. A damaged checkpoint is recomputed
  from the log, or else rebuilt in the same way. What is left cannot be fixed by a rebuild: the transactions are on no
  other disk, since settlement keeps only hashes. It takes a second copy of each chain, which is a new role. Rarer cases
  also lose some. Damage to both a log record's length and its content hides the rest of that 32 MiB file; a search of
  the file for later records was rejected, because clients choose most of its bytes, and would get thousands of tries at
  forging one. A disk that ends before settlement's oldest block keeps only the blocks up to its checkpoint, since
  nothing can confirm the later ones. A block with damaged legs is lost whole if settlement has pruned it.
- **Cost:** A new kind of log record, and a new transfer from the sequencers, which each read their whole log once. The
  transfer also shows a chain its refused transactions. Bugs 183, 185, 189 and 273 were gaps in this fix.
- **Test:** `TestARebuildKeepsAndFetchesEveryTransactionThatStillExists` and
  `TestADamagedLengthInTheLogLosesNoTransaction`, which fail without the fix,
  `TestADamagedCheckpointIsRecomputedFromTheLog` and `TestFinalBlocksOutliveTheChainsDisk`. The tester's script now
  passes. `TestAChainsTransactionsOutliveItsDiskAndTheSequencersLogs` shows what is left.
- **Known issue:** A chain's disk is the only lasting copy of its transactions. If it is lost or badly damaged, those
  that have also left the sequencers' logs can no longer be read, nor can their Ethereum receipts. Blocks, balances and
  verdicts are not affected.
