# 2085. A prepaid advance takes the penalty of another promise of the predecessor

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Two promises broke, and one was paid. The first had landed late, so it read honored in the successor.
- **Cause:** Any penalty of a predecessor counted as the repeat of the lost one.
- **Fix:** [The cashbook](../cashbook.md). Its paid list names the promise of each payment. In a successor that release 5 has
  made, the start of release 6 ends every prepaid advance. [Taking nothing](../advance-takes-no-penalty.patch) had been
  rejected before, since it paid a penalty twice in 53 of 100 random histories.
- **Cost:** About 55 bytes for each paid promise, for good. In such an older successor, the operator may pay a lost penalty
  twice.
- **Test:** `TestAPenaltyThatLostBlocksHavePaidIsPaidOnceAndTakesNoOther`. `TestAPrepaidAdvanceTakesNoPenaltyUnderRelease6`
  failed before the last part of the fix.
