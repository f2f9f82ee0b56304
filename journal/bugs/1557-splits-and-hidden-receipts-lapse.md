# 1557. Splits and hidden receipts must be reported within minutes

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **How it showed:** A lost or hidden receipt lapsed after 300 blocks, and a split after 390, or at an override. On a quiet
  chain, a split lapsed before it could be reported. It was also reported as 1519.
- **Cause:** The rules look back only so far.
- **Fix:** Lost receipts have 7 days; see bug 1504. From release 5 on, a receipt of an active key does not lapse while the
  record has not reached its number, as when the operator has gone. A block with unstated positions is kept until a
  look-back after a statement has passed them. A split across an override is paid unless a claim shows its promise, and a
  later claim pays only the rest.
- **Cost:** After an override, the operator may pay up to 20 times `maxPenalty` on each chain for bundles that were whole.
  Blocks whose statements come late stay longer in the checkpoints. Three tests of expiry now use a number that the record
  has passed.
- **Test:** `TestAReceiptWhoseNumberTheRecordHasNotReachedDoesNotLapse`, `TestASplitBeforeAnOverrideIsPaid` and
  `TestASplitOnAQuietChainDoesNotLapseBeforeItCanBeReported` failed before the fix.
  `TestALostPromiseIsPaidOnceByItsSplitAndItsClaim` guards it. `TestAHiddenReceiptWithAnotherPromisesNumberDoesNotLapse` is
  expected to fail.
- **Still open:** A receipt whose number a dishonest operator has given to another promise, and a split that could be
  reported, keep their windows. To tell them from promises that were kept, every oracle needs the record of that time, which
  is 4 TB for a week at full load. Claims that carry their own proof would need another format of blocks. A dishonest
  operator can still use up the limit on unstated splits, without which a chain could take all collateral. A split across an
  override is not deducted if its promise is claimed only in a successor.
