# 184. One host's clock erases a chain's history, if a sequencer runs on that host too

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The host's clock was 8 days ahead for 2 s, and transactions under a minute old were pruned.
- **Cause:** The fix of bug 142 let any one sequencer's clock confirm a block's age.
- **Fix:** Every connected sequencer must confirm it, and they must be a majority. A network whose sequencers all run on
  the chain's host still has only one clock.
- **Cost:** Nothing is pruned by age while most sequencers are away, or one's clock is far behind. `retain_mib` still
  holds.
- **Test:** `TestTheClockOfOneSequencerIsNotEnoughToPruneByAge`, which fails without the fix. The tester's script now
  passes.
  `TestAClockThatAChainSharesWithAllSequencersPrunesNothingYoung` is expected to fail.
- **Known issue:** If a chain and all the sequencers share one clock, as under `keelhaul up`, and it jumps ahead by more
  than `retain_for` (a week), the chain prunes its transactions and their Ethereum receipts early. Balances and verdicts
  are not affected.
