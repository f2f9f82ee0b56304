# 2007. A stranger's penalty voided the claims of a removed chain's owners

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Three undone payments got `claim_expired`.
- **Cause:** Every gain in pruned blocks counted as a penalty, once those had broken any promise.
- **Fix:** Only what must have been a penalty counts: an account's gain, less all that those blocks gave anybody beside
  penalties and withdrawals.
- **Cost:** If they also returned balances, the operator may pay their penalties a second time; see bug 1503.
- **Test:** `TestOnlyWhatMustHaveBeenAPenaltyCountsAgainstClaims` failed before the fix.
