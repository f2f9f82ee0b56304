# 1505. A successor can undo final transactions, and misplace ether

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** A successor undoes what no disk has, and can misplace its ether. A wrong `--end` forks the record
  (G35).
- **No test:** None is written yet.
- **Why it is no limit:** The proof covers the undone blocks and `--end`, but not the misplaced ether.
- **How it showed:** `--lose-chain-blocks` and `--misplace-ether` accept that, and a wrong `--end` forks the record.
- **Cause:** Data that no disk has is gone.
- **Fix:** The cases in which a disk did have it are bugs 1301, 1308, 1310, 1313, 1720, 1723, 1760 and 1761, and are fixed.
  Advances are bug 1555.
- **Cost:** None.
- **Test:** `TestABlockThatALostEndOfTheRecordMayHaveReplacedNeedsConsent`
- **Limit:** Without anchors, a record that ended and one that went on leave the same disks. So the plan must ask for the
  flag in both, and `--end` is the operator's word.
