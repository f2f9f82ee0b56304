# 2361. The alert on finality fired for a healthy chain with a short slot

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An idle chain with slots of 200 ms always had five or six blocks that were not final.
- **Cause:** The rule counted the chain's blocks.
- **Fix:** It uses the age of the oldest such block, in settlement blocks. The span of the waiting blocks would need no clock, but
  with slots of 30 s it would fire only after the deadlines.
- **Test:** `TestTheWaitForFinalityIsTheSameForEverySlot` and `TestPrometheusTakesTheRules`.
