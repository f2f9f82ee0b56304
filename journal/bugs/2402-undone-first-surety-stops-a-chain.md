# 2402. An undone first surety deposit stopped a chain that needed none

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The chain got no promises in the successor, only the old guarantor could pay its surety, and the plan
  said nothing.
- **Cause:** The amount was taken back, and the pledge stayed.
- **Fix:** A surety without any deposit left is as it was before the first. The plan names each chain whose surety must be
  paid again.
- **Cost:** None.
- **Test:** `TestAnUndoneFirstSuretyLeavesItsChainAsItWas` failed before the fix.
