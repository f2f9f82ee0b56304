# 1557. Splits and hidden receipts must be reported within minutes

- **State:** limit
- **Found by:** an independent check, by reading
- **How it showed:** A lost or hidden receipt lapsed after 300 blocks, and a split after 390, or at an override. On a quiet
  chain, a split lapsed before it could be reported. It was also reported as 1519.
- **Cause:** The rules look back only so far.
- **Fix:** Lost receipts have 7 days; see bug 1504. From release 5 on, a receipt of an active key does not lapse while the
  record has not reached its number, as when the operator has gone. A block with unstated positions is kept until a
  look-back after a statement has passed them.
  We also paid splits across an override, and deducted them from a later claim. That attempt was undone: the record has only
  hashes, so it cannot tell a split from a whole bundle whose promise is lost. Any user who withheld its receipt was paid
  for a bundle that an honest operator had kept.
  From release 6 on, [late claims](../late-claims.md) and splits carry excerpts of their old blocks, and a split across an
  override is paid once a missing leg's nonce is shown to be spent.
- **Cost:** Blocks whose statements come late stay longer in the checkpoints. Each busy block takes 17 ms more to judge, and each
  block's verdicts about 500 bytes more. Four tests of expiry now use a deadline before release 6, or a key's last block.
- **Test:** `TestAHiddenReceiptWithAnotherPromisesNumberDoesNotLapse` and `TestASplitBeforeAnOverrideIsPaid` were expected to fail
  before. `TestLateClaimsPayExactlyTheBrokenPromisesThatWereNotPaid`, `TestASplitIsPaidOnceLongAfterItsWindow`,
  `TestOldReceiptsAndSplitsArePaidFromAnArchive`, `TestASplitAcrossAnOverrideIsPaidOnce`,
  `TestAReceiptWhoseNumberTheRecordHasNotReachedDoesNotLapse`, `TestASplitOnAQuietChainDoesNotLapseBeforeItCanBeReported`
- **In a successor:** Release 6 ended all late claims there: in one run, 39 hidden, broken receipts got `claim_expired`. The proof below had covered that, but shows
  only that the payment needs a bound. A successor now inherits the peaks of its predecessor's tree, and takes such claims while it takes other old receipts, of the
  keys that the fund does not limit. No node of an ended network can run, so `keelhaul claim --archive` also reads the excerpts from a data directory. To inherit the
  blocks instead would take 8 bytes for each leg that was ever promised. `TestASuccessorPaysExactlyTheLateClaimsThatItsPredecessorWouldHave` and
  `TestASuccessorPaysALateClaimFromItsPredecessorsDisk` show it. A predecessor's splits still end with it.
- **Limit:** Four cases remain, and in each the record is the same as in one that must not be paid.
  1. No node has the blocks. A kept promise and a broken one then leave the same state.
  2. The key is retired, or is a predecessor's that the fund limits, or whose successor's window has closed. Its thief can sign the very same receipt, and could then drain every deposit for ever.
  3. Across an override, no missing leg's nonce is spent. The record has only hashes, and a sender can sign one leg twice. So a
     bundle that landed whole can be shown with a leg whose hash is nowhere.
  4. Splits without a statement have reached their limit. A chain that fills a position itself posts the same block as one that
     an operator has sent the leg.
