# 1967. A successor's plan said that no verdict would be lost

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Verdicts from before the look-back then read `pruned`.
- **Cause:** An inheritance has only the look-back, and the plan did not count that as a loss.
- **Fix:** The plan lists it. The inheritance stays bounded, and a new group keeps the older verdicts as before.
- **Test:** `TestASuccessorsPlanNamesTheVerdictsThatItLeavesBehind`. Its first form failed before the fix.
