# 52. A chain that restarts on an old disk erases every transaction and Ethereum receipt

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a restart on a disk that lacked one final block, all receipts answered `pruned`, even those
  that the disk had held.
- **Cause:** A rebuild erased the log, and wrote settlement's blocks, which have only hashes. A damaged checkpoint
  erased the log too.
- **Fix:** A block is posted only once most settlement members have fsynced it with its transactions. A rebuild copies
  their checkpoint and blocks, and checks them against the final block's hash. Damage is a hole, which is filled in the
  same way ([the copies](../copies.md)). An earlier fix searched the chain's damaged log and the sequencers' logs. Bugs
  183, 185, 189, 273 and 367 were gaps in it, and it lost whatever the sequencers had pruned.
- **Cost:** Each member keeps a copy of every chain. At full load a block is shown about 35 ms later.
- **Test:** `TestAChainsTransactionsOutliveItsDiskAndTheSequencersLogs`,
  `TestADamagedBlockIsAHoleThatIsRepairedWhileTheChainRuns`, `TestALostOrDamagedCopyIsMadeAgain` and
  `TestFinalBlocksOutliveTheChainsDisk`.
