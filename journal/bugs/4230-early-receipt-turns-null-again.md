# 4230. At the early URL, a receipt turned null again while the sequencers stalled

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After an early receipt, all sequencers paused for 3 s. Polls gave null until the block was shown, which a
  wallet takes for a reorganization.
- **Cause:** Every failure to get the promise, or its result, became null.
- **Fix:** The gateway then asks the chain. If that has the leg, the poll waits, as other polls do in an outage, for the early
  receipt or the block's. Null is left for a leg that the chain lacks.
- **Cost:** A poll for a leg behind slow contracts waits for its result, where it got null.
- **Test:** `TestAnEarlyReceiptDoesNotTurnNullWhileTheSequencersAreAway`.
