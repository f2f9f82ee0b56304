# 142. If one settlement member's clock is a week ahead for a moment, every node erases the record's history

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The leader's clock was 8 days ahead for 0.3 s. A verdict under a minute old was then `pruned`
  everywhere, and block times stayed in the future.
- **Cause:** A block's age was measured by the newest block's time, which is one leader's clock, and which could never
  fall again. A chain pruned by its own clock alone.
- **Fix:** The record's age is counted in blocks, with no clock. Block times go back to the leader's clock if they are
  over a minute ahead of it. A chain counts settlement blocks too (see bug 184).
- **Cost:** Time in which settlement was stopped does not count toward `retain_for`. Block times can fall after a clock
  was wrong.
- **Test:** `TestABlockWithAFarLaterTimeAgesNoOtherBlock`, `TestBlockTimesComeBackAfterALeadersClockWasFarAhead` and
  `TestAClockThatAChainSharesWithAllSequencersPrunesNothingYoung`, which fail without the fix.
  The tester's script now passes.
