# 364. A chain's newer disk that is put back after a restore shows lost payments as final

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** Every node had gone back to a backup, and served. A chain was then started on its earlier disk. It
  rebuilt, and gave successful receipts for 304 payments that are in no final block.
- **Cause:** A rebuild kept every block up to the disk's own final one, without comparing any with settlement's.
- **Fix:** A rebuild compares that block too. If it differs, the chain stops with its disk as it was. If the log has
  lost its end, it may merely lack the record that withdrew those blocks, so the chain withdraws them again and goes on.
  What is left is a disk that ends before the oldest block that settlement retains. Nothing that settlement has can tell
  it from the disk of a chain that was away for long, whose transactions must be kept (C3). It would take fingerprints
  of every chain's pruned blocks at the members, which has not been built.
- **Cost:** none
- **Test:** `TestARebuildRefusesADiskWhoseFinalBlocksAreOfALostHistory` and
  `TestARebuildWithdrawsTheBlocksOfACutLogThatOnlyTheCheckpointCallsFinal`, which fail without the fix.
  `TestARebuildRefusesALostHistoryWhoseBlocksSettlementHasPruned` is expected to fail.
- **Known issue:** If settlement has gone back to a backup, and a chain's disk from the lost history is put back only
  after settlement has pruned the heights at which that disk ends, the chain shows the lost blocks as final. After a
  restore, never put such a disk back.
