# 364. A chain's newer disk that is put back after a restore shows lost payments as final

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Every node had gone back to a backup, and served. A chain was then started on its earlier disk. It
  rebuilt, and gave successful receipts for 304 payments that are in no final block.
- **Cause:** A rebuild kept every block up to the disk's own final one, without comparing any with settlement's.
- **Fix:** A rebuild compares that block too. If it differs, the chain stops with its disk as it was. If the log has
  lost its end, it may merely lack the record that withdrew those blocks, so the chain withdraws them again and goes on.
  A disk may end before the oldest block that settlement retains. So each member keeps the fingerprints of every chain's
  last million blocks, and the chain compares by those. If a majority of the members answers, and none remembers the
  block, the chain withdraws whatever nothing confirms, logs a warning, and answers `pruned` for it.
- **Cost:** Up to 12 MiB for each chain on each member's disk, and a new transfer. A member knows only the blocks that
  its present disk has held under this version. So a chain on a true backup, or with a wide hole in its log, may give up
  old transactions that it used to keep (bug 52).
- **Test:** `TestARebuildRefusesADiskWhoseFinalBlocksAreOfALostHistory`,
  `TestARebuildWithdrawsTheBlocksOfACutLogThatOnlyTheCheckpointCallsFinal`,
  `TestARebuildRefusesALostHistoryWhoseBlocksSettlementHasPruned` and `TestARebuildShowsNoBlockThatNoMemberCanConfirm`,
  which fail without the fix, and `TestAMemberRemembersTheChainsBlocksThatItHasPruned`.
