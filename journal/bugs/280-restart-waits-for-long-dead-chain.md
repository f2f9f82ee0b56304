# 280. Restarted sequencers wait for a long dead chain, if they had restarted once soon after it died

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A chain died, and the sequencers were restarted one at a time. When they all restarted a minute
  later, no chain got promises.
- **Cause:** The fix of bug 24 measures a halt by the book's first open block. That block stood still once no sequencer
  had heard from the chain since its own start.
- **Fix:** Without any status of a chain, the leader goes by its own clock, and closes the blocks that the proof of the
  halt needs. It closes no more than those, because its clock may be wrong.
- **Cost:** If a leader's clock is over 20 s ahead and no sequencer has yet heard from a chain, that chain's requests
  are refused for about 20 s.
- **Test:** `TestSequencersThatRestartTwiceDoNotWaitForAChainThatHaltedLongBefore`, which fails without the fix. The
  tester's script now passes.
