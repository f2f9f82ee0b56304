# 2085. A prepaid advance takes the penalty of another promise of the predecessor

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Two promises broke, and one was paid. The first had landed late, so it read honored in the successor.
- **Cause:** Any penalty of a predecessor counted as the repeat of the lost one.
- **Fix:** [The cashbook](../cashbook.md). Its paid list names the promise of each payment. [Taking
  nothing](../advance-takes-no-penalty.patch), without that list, had paid a penalty twice in 53 of 100 random histories.
- **Cost:** About 55 bytes for each paid promise, for good. A successor that release 5 has made keeps its advances, and their
  rules.
- **Test:** `TestAPenaltyThatLostBlocksHavePaidIsPaidOnceAndTakesNoOther`
