# 1726. A claimed promise that was paid was looked up as `promised`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** While its statement was not recorded, the stage was `promised` and `paid` was 0.
- **Cause:** The search for a newer promise began after the promise log, and found the same promise at the sequencers.
- **Fix:** It begins after the promise that was found, if that is later.
- **Test:** `TestAClaimedPromiseKeepsItsVerdictWhileItsStatementIsMissing`
