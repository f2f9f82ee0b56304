# 4070. A busy EVM block does not wait for its legs, so a short outage breaks a promise

- **State:** open
- **Kind:** broken promise
- **Known issue:** A full EVM block waits about 21 s for absent sequencers, and not 25. While its engine is away too, it does not wait at all. A promise whose leg was on its way then breaks (G22, G26, G56).
- **Found by:** an independent check
- **How it showed:** With 635 million gas in the block, a restart of all sequencers and the engine within 5 s broke the last receipt, in 4 runs of 4.
- **Cause:** `sealEvidence.spareBlocks` takes a second off the wait for each 17 million gas that is not done, and an eighth of the gas never counts as done.
- **Fix:** None was tried. The engine runs legs before their block closes, so closing early gains only the seal's own time. The leader can add that to `BlockWindow.SealHeight`,
  and so to the deadlines, with no change of the rules. Another check saw 116 promises break once when the sequencers restarted after 24.7 s, so the restart needs a margin too.
- **Test:** `TestABusyEVMBlockWaitsForItsLegsAsLongAsAnyOther` is expected to fail.
