# 3304. A look-up goes back to an older promise once the renewed leg has landed

- **State:** fixed
- **Found by:** the script of an older bug, in [the final check of release 6](../runs/scripts-of-release-6.md#on-the-last-code). It had held in an earlier run.
- **How it showed:** A bundle's leg had missed, and had a new promise. The look-up said `included` with that one, then for 35 ms `promised` with the bundle's, and then `final`.
- **Cause:** An oracle that lacks the new promise names the pending bundle. The gateway took that for the newest if the transaction had landed, in whichever block.
- **Fix:** It does so only if the block is the promised one. Otherwise it asks the sequencers.
- **Cost:** none
- **Test:** `TestAPendingBundleIsNotTheNewestPromiseOfALegThatHasLandedElsewhere`
