# 184. One host's clock erases a chain's history, if a sequencer runs on that host too

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The host's clock was 8 days ahead for 2 s, and transactions under a minute old were pruned.
- **Cause:** The fix of bug 142 let any one sequencer's clock confirm a block's age.
- **Fix:** A first fix asked a majority of the sequencers' clocks, which may all be the same one. Now no clock counts. A
  block's age is the number of settlement blocks since it became final, and settlement never makes up for time that a
  clock has skipped. A chain notes in the small file `ages` which block was final at which height.
- **Cost:** Time in which settlement was stopped does not count toward `retain_for`, and a block is kept up to 0.4%
  longer. On a disk without the new file, ages start from zero. `retain_mib` still holds.
- **Test:** `TestAClockThatAChainSharesWithAllSequencersPrunesNothingYoung`, which fails without the fix, and
  `TestBlocksAgeByTheSettlementHeightAlsoAcrossRestarts`. The tester's script now passes.
