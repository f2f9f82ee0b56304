# 1980. The twin that lacks a leg seals an empty block before its deadline

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** One node of a chain missed a leg, and all sequencers then died for 30 s. Both nodes sealed at once,
  and the empty block won, so a held receipt broke. It took a deadline later than usual, as of a bundle with a slower
  chain.
- **Cause:** The one rule for sealing, an earlier fix, gave up every block after the usual grace period, whatever the
  twin held.
- **Fix:** A node whose twin has more legs waits two grace periods. The twin seals within one.
- **Cost:** If such a twin dies while no sequencer has its legs, as after an override, the chain's blocks are 30 s later
  than before.
- **Test:** `TestANodeWithNoneOfItsTwinsLegsLetsTheTwinSealFirst`, which failed without the fix.
