# 2140. A successor owed a penalty again that it had prepaid

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** With the collateral spent, a unit test left a debt of 110 wei where 20 were due. It was not run on
  real processes.
- **Cause:** A prepaid advance took only what the repeated penalty paid at once, and not its debt.
- **Fix:** The advance cancels that debt first.
- **Cost:** None.
- **Test:** `TestARepeatedPenaltyBecomesNoDebt` and `TestEveryWeiKeepsItsOwnerThroughRecoveries` failed before the fix.
