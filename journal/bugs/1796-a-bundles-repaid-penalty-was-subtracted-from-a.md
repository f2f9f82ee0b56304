# 1796. A bundle's repaid penalty was subtracted from a surety again

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With nothing open and a fresh deposit, a chain refused the smallest penalty for 76 s.
- **Cause:** The fix of 1425 counted a penalty as owed if another leg was open, and only time cleared that.
- **Fix:** The surety notes which blocks those verdicts wait for, and is cleared by the first status that has them.
- **Cost:** Two optional fields in the book's checkpoint.
- **Test:** `TestASuretyOwesABundlesPenaltyOnlyUntilItsVerdict`
