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
  from the log, or else rebuilt in the same way. If damage has wiped out headers, as a lost sector does, the chain looks
  for the next two records in a row, within 1 MiB and 256 records. Clients choose most of those bytes, so it tries only
  few places (bug 367). What is left cannot be fixed by a rebuild. Once the
  sequencers have pruned a transaction, the chain's disk has its only copy, and all others have just its Keccak hash.
  With that disk gone, to answer with the transaction is to invert the hash. It takes a second copy of each chain, which
  is a new role. Rarer cases also lose some. Damage beyond the bounds of that search hides the rest of one 32 MiB file.
  A disk that ends before settlement's oldest block, even for one lost sector, keeps the blocks since its last
  checkpoint only if a member remembers them (bugs 364 and 441), since nothing else shows that they were final.
  A block with damaged legs is lost whole if settlement has pruned it:
  its header confirms all hashes or none, and the log may also hold legs that were withdrawn.
- **Cost:** A new kind of log record, and a new transfer from the sequencers, which each read their whole log once. The
  transfer also shows a chain its refused transactions. Bugs 183, 185, 189 and 273 were gaps in this fix.
- **Test:** `TestARebuildKeepsAndFetchesEveryTransactionThatStillExists` and
  `TestADamagedLengthInTheLogLosesNoTransaction`, which fail without the fix, as does
  `TestTheRecordsBeyondALostSectorAreSetAside`; also `TestADamagedCheckpointIsRecomputedFromTheLog` and
  `TestFinalBlocksOutliveTheChainsDisk`. The tester's script now passes.
  `TestAChainsTransactionsOutliveItsDiskAndTheSequencersLogs` shows what is left.
- **Known issue:** A chain's disk is the only lasting copy of its transactions. If it is lost or badly damaged, those
  that have also left the sequencers' logs can no longer be read, nor can their Ethereum receipts. Blocks, balances and
  verdicts are not affected.
