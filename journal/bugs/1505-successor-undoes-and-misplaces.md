# 1505. A successor can undo final transactions, and misplace ether

- **State:** limit
- **Found by:** an independent check, by reading
- **How it showed:** `--lose-chain-blocks` and `--misplace-ether` accept that, and a wrong `--end` forks the record.
- **Cause:** Data that no disk has is gone.
- **Fix:** The cases in which a disk did have it are bugs 1301, 1308, 1310, 1313, 1720, 1723, 1760 and 1761, and are fixed.
  [The cashbook](../cashbook.md) puts all ether where it belongs, and `--misplace-ether` is gone.
- **Cost:** None.
- **Test:** `TestABlockThatALostEndOfTheRecordMayHaveReplacedNeedsConsent`, `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
- **Limit:** Take a record that ends with block n, and the same record after it went on to n + 1 and all disks and anchors
  that had that block were lost. Both leave the same bytes, so no program can tell them apart, or bring the transactions of
  the second back. So the plan asks for `--lose-chain-blocks` in both, and `--end` is the operator's word.
