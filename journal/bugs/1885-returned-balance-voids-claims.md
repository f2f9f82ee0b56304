# 1885. A removed chain's returned balances voided their owners' claims in a successor

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The claim of an undone payment got `claim_expired`, though no penalty had ever been paid.
- **Cause:** Every rise of a balance, beside the surviving penalties, was taken for a lost penalty. An earlier fix of this
  release caused it.
- **Fix:** The returns, refunds, rewards and withdrawals of surviving blocks count too. Nothing is in doubt if the lost
  blocks broke no promise.
- **Cost:** None.
- **Test:** `TestAReturnedBalanceIsNotTakenForALostPenalty` failed before the fix.
