# 1557. Splits and hidden receipts must be reported within minutes

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** A split, or a hidden receipt whose number another promise has, must be reported within minutes (G37,
  G48).
- **How it showed:** A lost or hidden receipt lapsed after 300 blocks, and a split after 390, or at an override. On a quiet
  chain, a split lapsed before it could be reported. It was also reported as 1519.
- **Cause:** The rules look back only so far.
- **Fix:** Lost receipts have 7 days; see bug 1504. From release 5 on, a receipt of an active key does not lapse while the
  record has not reached its number, as when the operator has gone. A block with unstated positions is kept until a
  look-back after a statement has passed them.
  We also paid splits across an override, and deducted them from a later claim. That attempt was undone: the record has only
  hashes, so it cannot tell a split from a whole bundle whose promise is lost. Any user who withheld its receipt was paid
  for a bundle that an honest operator had kept.
- **Cost:** Blocks whose statements come late stay longer in the checkpoints. Three tests of expiry now use a number that the record
  has passed.
- **Test:** `TestAReceiptWhoseNumberTheRecordHasNotReachedDoesNotLapse` and
  `TestASplitOnAQuietChainDoesNotLapseBeforeItCanBeReported` failed before the fix.
  `TestASplitBeforeAnOverrideIsPaid` and `TestAHiddenReceiptWithAnotherPromisesNumberDoesNotLapse` are expected to fail.
- **Still open:** A receipt whose number a dishonest operator has given to another promise, and a split that could be
  reported, keep their windows. To tell them from promises that were kept, every oracle needs the record of that time, which
  is 4 TB for a week at full load. Claims that carry their own proof would need another format of blocks. A dishonest
  operator can still use up the limit on unstated splits, without which a chain could take all collateral. A split across an
  override is not paid.
