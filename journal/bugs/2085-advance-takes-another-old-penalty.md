# 2085. A prepaid advance takes the penalty of another promise of the predecessor

- **State:** partly fixed
- **Found by:** an independent tester
- **Kind:** loss
- **Known issue:** In a successor, an advance can take the penalty of another old promise than the one that it came from
  (G1).
- **How it showed:** Two promises broke, and one was paid. The first had landed late, so it read honored in the successor.
- **Cause:** Any penalty of a predecessor counted as the repeat of the lost one.
- **Fix:** A promise with a leg that was due after the payout settles no advance. The inheritance gives that time, so
  later payouts do not hide it. Bug 2144 corrected this fix.
- **Cost:** None.
- **Test:** `TestAPrepaidAdvanceTakesNoPenaltyFromAfterItsPayout` and `TestLaterPayoutsDoNotHideTheTimeOfAnAdvance` fail
  without the fix. `TestAPrepaidAdvanceTakesOnlyItsOwnPenalty` is expected to fail.
- **Still open:** A promise whose legs were all due before the payout, or before that of a second recovery's advance. A
  second recovery after 16 further payouts also forgets the time. No disk says which promise the lost block had paid: one
  whose leg landed late, or one whose block is lost. [Taking nothing](../advance-takes-no-penalty.patch) was tried. It
  ends this loss, and paid a penalty twice in 53 of 100 random histories. A payout would have to name its promises in the
  chain's header, which was not built.
