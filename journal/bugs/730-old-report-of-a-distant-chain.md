# 730. A leader that has just been paused promises sealed blocks of a distant chain

- **State:** fixed
- **Found by:** the simulation of whole nodes
- **How it showed:** A follower resumed from a pause of 2 s and was elected at once. It promised a block that had been due
  half a second before, on a chain 25 ms away. The promise broke, and was paid.
- **Cause:** A peer's report that has waited in a socket shows its age only by the chain's clock. That clock was read only
  from answers that came within 50 ms, and a distant chain gave none.
- **Fix:** While there is no reading from the last second, an answer within 300 ms gives one.
- **Cost:** none
- **Test:** `TestAnOldReportOfADistantChainShowsItsAge`.
