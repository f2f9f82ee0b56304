# 4025. A chain that leaves never gets the fees of its last block

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The last block's tips stayed in the fee vault, which has no key.
- **Cause:** A block shares the fees of the one before, and the block that `leave` adds shared none.
- **Fix:** It shares them as a usual block would. Under 2 gwei stay in the vault, as at any time.
- **Cost:** None.
- **Test:** `TestAFarewellSharesTheLastFeesAndRepeatsNoPayout`.
