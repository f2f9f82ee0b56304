# 2401. A second successor paid the promises that the first had inherited, kept or paid

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A successor outlived its window for old receipts, and was recovered from its chains' disks. The next
  one's first block paid 6 promises again, and 7 that were honored.
- **Cause:** The cashbook's height closed that window, which dropped the old evidence and verdicts. The record's state was of
  block 0, and still had those promises as open.
- **Fix:** Only the record's own height closes the window.
- **Cost:** After such a recovery, the old receipts can be claimed for longer. None is paid twice.
- **Test:** `TestInheritedPromisesAreNotPaidAgainWhenOnlyALateCashbookSurvives` fails without the fix. The random recoveries
  had only long windows. With short ones too, 1 of 600 histories fails without it.
