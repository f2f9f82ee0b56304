# 2085. A prepaid advance takes the penalty of another promise of the predecessor

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** Two promises broke, and one was paid. The first had landed late, so it read honored in the successor.
- **Cause:** Any penalty of a predecessor counted as the repeat of the lost one.
- **Fix:** A promise whose legs were all due after the payout settles no advance.
- **Cost:** None.
- **Test:** `TestAPrepaidAdvanceTakesNoPenaltyFromAfterItsPayout` failed before the fix.
  `TestAPrepaidAdvanceTakesOnlyItsOwnPenalty` is expected to fail.
- **Still open:** A promise with a leg from before the payout, or one that is claimed after 16 further payouts. No disk says
  which promise the lost block had paid. Taking nothing would pay every lost penalty twice.
