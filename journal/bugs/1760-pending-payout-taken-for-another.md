# 1760. A successor took a pending payout for another that the chain had credited

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** If the record ended on the other side of a fork, one user's payout was lost and another's doubled, with
  no flag.
- **Cause:** Queued payouts counted as credited by their number alone.
- **Fix:** They are compared with the chain's headers.
- **Cost:** None.
- **Test:** `TestAPendingPayoutIsNotTakenForAnotherThatTheChainHasCredited`
