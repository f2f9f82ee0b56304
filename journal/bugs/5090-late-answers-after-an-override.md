# 5090. While the chains are closed after an override, answers are late and vague

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** In the 30 s after an override, at 1,000 requests a second or more, most refusals say `unavailable` in place of `chain_lagging`, and take up to 12 s. A few say `chain_lagging` for a spent nonce (G16).
- **Found by:** an independent check
- **How it showed:** In seven runs of seven, with the times taken at the client. It did not show at 100 a second, nor after a plain restart. Nothing was lost or promised twice.
- **Cause:** For the times, it comes from reading only. Until a chain's accounts are imported, the book knows no nonce, so the gateway checks every refusal at the chain. `checkRefusal` gives that its own time, beyond the request's
  deadline. And `checkLeg` takes a failed read of the nonce for a nonce that is not spent.
- **Fix:** None was tried. Counting that failed read as doubt would turn more true refusals into `unavailable`, and leave the times as they are.
- **Test:** `TestASpentNonceIsNotTakenForFreeIfItsChainFailsToSay` is expected to fail. It shows the wrong reason, and not the times, which need a load.
