# 1557. Splits and hidden receipts must be reported within minutes

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **How it showed:** A lost or hidden receipt lapsed after 300 blocks, and a split after 390, or at an override.
- **Cause:** The rules look back only so far.
- **Fix:** Lost receipts have 7 days; see bug 1504.
- **Cost:** None.
- **Test:** `TestASplitBeforeAnOverrideIsPaid` is expected to fail.
- **Still open:** Hidden receipts and splits keep their windows. A split just before an override is not paid: the record
  cannot tell it from a lost promise that broke, whose claim would be paid as well.
