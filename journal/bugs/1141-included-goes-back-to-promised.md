# 1141. A look-up's stage goes back from `included` to `promised`

- **State:** fixed
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), by reading
- **How it would show:** A leg is in its block, and its chain then takes over 500 ms to answer. Or the client turns to a gateway
  whose clock is slow, or that does not know the chain yet.
- **Cause:** The gateway took each of those for proof that the leg was missing.
- **Fix:** It always asks the chain. Without an answer it says `unavailable`, unless the block is due neither by its
  own clock nor by that of the last leader whom it heard.
- **Cost:** While a chain is down, its promises cannot be looked up from their seal until their verdict.
- **Test:** `TestAStageDoesNotGoBackWhenAChainIsSilent`, `TestAGatewayWithASlowClockDoesNotCallADuePromiseOpen`
