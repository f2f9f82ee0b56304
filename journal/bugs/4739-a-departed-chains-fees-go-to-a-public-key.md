# 4739. A departed chain's fees go to a key that everybody knows

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** The `geth --dev` that `leave` prints pays its fees to the first key in its directory, and without one to a key in its source.
- **Cause:** The directory had no key.
- **Fix:** `leave` draws one, and names its address.
- **Cost:** None.
- **Test:** `TestAChainJoinsAndLeavesWithItsState` fails without the fix.
