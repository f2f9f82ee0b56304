# 1425. Penalties that a surety had repaid were subtracted from it again

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain with a fresh surety got `exposure_limit` for 90 s, and a distant one for ever.
- **Cause:** The book counted each lost penalty as owed, and forgot it only after blocks of good health.
- **Fix:** From `Rules10` on, it counts only promises whose verdicts are still to come, and every settlement block passes.
- **Cost:** None.
- **Test:** `TestAPenaltyThatASuretyHasRepaidIsNotCountedAgain`. `TestAChainSellsNoMorePenaltiesThanItsSuretyCovers` had a
  status that no record gives, with judged promises and an uncharged surety. It now charges those.
