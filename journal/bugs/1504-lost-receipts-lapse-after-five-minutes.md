# 1504. A receipt that an override had lost lapsed after five minutes

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Its claim got `claim_expired`, even if the override itself came later than that.
- **Cause:** The window ran from the deadline, and the blocks that decide such a receipt were forgotten.
- **Fix:** From release 5 on, a skipped number can be claimed for 7 days from the skip. The state keeps the blocks with
  unstated positions as long, so a kept promise is still honored.
  From release 6 on, a broken one can be [claimed later](../late-claims.md) too, while its blocks are kept.
- **Cost:** For those days withdrawals wait, checkpoints hold those blocks, and a key that was retired since the loss still
  binds for the skipped numbers.
- **Test:** `TestAReceiptThatAnOverrideHasLostIsJudgedRightlyLongAfterItsDeadline`, `TestASkipOpensNoOtherWindow`,
  `TestAReceiptThatAnOverrideHasLostOutlastsTheSevenDays`
- **Limit:** A promise that no disk has needs a claim, since its receipt is the only copy.
