# 364. A chain's newer disk that is put back after a restore shows lost payments as final

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** Every node had gone back to a backup, and served. A chain was then started on its earlier disk. It
  rebuilt, and gave successful receipts for 304 payments that are in no final block.
- **Cause:** A rebuild kept every block up to the disk's own final one, without comparing any with settlement's.
- **Fix:** A rebuild compares that block too. If it differs, the chain stops with its disk as it was. If the log has
  lost its end, it may merely lack the record that withdrew those blocks, so the chain withdraws them again and goes on.
  A disk may end before the oldest block that settlement retains. So each member keeps the fingerprints of every chain's
  last million blocks, and the chain compares by those. What is left is that a majority of the members answers, and none
  remembers the block. The chain then keeps its blocks, and logs a warning. To withdraw them was tried, and lost true
  transactions (bug 441).
- **Cost:** Up to 12 MiB for each chain on each member's disk, and a new transfer. A member knows only the blocks that
  its present disk has held under this version.
- **Test:** `TestARebuildRefusesADiskWhoseFinalBlocksAreOfALostHistory`,
  `TestARebuildWithdrawsTheBlocksOfACutLogThatOnlyTheCheckpointCallsFinal` and
  `TestARebuildRefusesALostHistoryWhoseBlocksSettlementHasPruned`, which fail without the fix, and
  `TestAMemberRemembersTheChainsBlocksThatItHasPruned`. `TestARebuildShowsNoBlockThatNoMemberCanConfirm` is expected to
  fail.
- **Known issue:** If a chain's disk from a lost history is put back after a restore, and the members have pruned those
  block numbers and none of those that answer remembers them, as after all got new disks, the chain shows the lost
  payments as final. It logs that no member remembers its last final block.
