# 459. A member that mends its record ignores the checkpoint that it has salvaged

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a unit test, a pruned record was damaged, and lost its checkpoint, as it does when a rebuild
  breaks off. It got its damaged block back from another member, and still stayed at block 0.
- **Cause:** Only `fold.checkpoint` in the data directory was tried, although `beyond-damage` had a copy.
- **Fix:** Both are tried, and the one whose block has the right hash is saved as the checkpoint.
- **Cost:** none
- **Test:** `TestAMendedRecordStartsFromTheSalvagedCheckpoint`, which fails without the fix.
