# 1883. A successor from an old backup keeps its chains closed while they catch up

- **State:** open
- **Found by:** an independent check, by reading
- **Kind:** slow or stopped
- **Known issue:** A successor from an old backup serves only once its chains have sealed a block for each slot since.
- **How it showed:** A chain that goes back seals an empty block for each slot since, and gets no promise meanwhile.
- **Cause:** The predecessor may have promised any block up to its end.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `TestASuccessorFromAnOldBackupSealsFewBlocksBeforeItsFirstPromise` is expected to fail. By the rules that it
  computes, a day's old backup needs about 43,000 blocks of 2 s. The wait has not been timed on real processes.
- **Checked again:** The first new promise must lie beyond every block that the predecessor can have promised, and
  Ethereum's block numbers are consecutive. That proves only that those blocks are sealed before the promise lands. It
  could be given sooner, with a later deadline, and the record could take [a run of empty blocks](../gaps.md) as one
  item.
