# 1387. `recover` panicked on a successor that had added a chain

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `plan` and `apply` ended in an index out of range.
- **Cause:** The inherited heads were indexed by the present list of chains.
- **Fix:** `firstEras` uses the founding list.
- **Cost:** None.
- **Test:** `TestASuccessorThatHasAddedAChainGetsANewGroup`
