# 1348. A look-up gave the old promise of a leg that was promised anew

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It said `promised`, for a block that the leg had missed.
- **Cause:** A pending promise was taken for the newest. But a bundle's verdict waits for all its legs.
- **Fix:** If the leg of a pending bundle is due and not in its block, the search goes on at the sequencers.
- **Test:** `TestAPendingBundleIsNotTheNewestPromiseOfALegThatHasMissed`
