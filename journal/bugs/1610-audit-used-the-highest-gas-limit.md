# 1610. The audit allowed the highest gas limit that a chain ever had

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** Overbooking passed after `set-chain` had lowered the limit, and before it raised it.
- **Cause:** The history does not say when the sequencers heard of a change.
- **Fix:** The first block that shows a change bounds that time to a few seconds. Each leg must fit under a limit that
  may have been in force between its request and its receipt.
- **Test:** `TestPlantedViolationsAreCaught`
