# 3125. In a successor, a removed chain holds up every list of open promises

- **State:** fixed
- **Found by:** an independent check, on a public network of real processes
- **How it showed:** Three chains had been removed, and a successor and an override followed. `keelhaul_getOpenPromises` then got `unavailable` for
  every sender, although all nodes were ready.
- **Cause:** The list waits until each chain's skipped blocks are final, or the book has dropped the chain. It drops one 70 s after `removedAt`, which
  in a successor is the predecessor's height. So the wait lasted as long as the predecessor had run before the removal.
- **Fix:** The list waits for no chain that has left, since no leg can land there.
- **Test:** `TestAChainThatHasLeftHoldsUpNoListOfOpenPromises`
