# 4070. A busy EVM block does not wait for its legs, so a short outage breaks a promise

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With 635 million gas in the block, a restart of all sequencers and the engine within 5 s broke the last receipt, in 4 runs of 4.
- **Cause:** `sealEvidence.spareBlocks` takes a second off the wait for each 17 million gas that is not done, and an eighth of the gas never counts as done.
- **Fix:** The engine runs legs while their block is open, so closing early gains only the seal's own time. The chain now allows for just that, whatever its engine does. The leader adds
  the time for a full block's seal to `BlockWindow.SealHeight`, and so to the deadlines, with no change of the rules.
- **Cost:** With the default gas limit, a deadline on an EVM chain is 5 settlement blocks later, and so is the verdict on a block that never comes. At most a quarter of the grace period is added.
- **Test:** `TestABusyEVMBlockWaitsForItsLegsAsLongAsAnyOther`, `TestADeadlineOnAnEVMChainAllowsForTheSealOfAFullBlock`. `TestAnEVMBlockStopsWaitingInTimeForItsSeal` replaces a test that demanded the
  early close for gas that has not run.
- **Not changed:** Another check saw 116 promises break when the sequencers were started after 24.7 s. G22 counts until they reach the chain again.
