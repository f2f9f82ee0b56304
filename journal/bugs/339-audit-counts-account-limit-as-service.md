# 339. The audit counts a refusal for full account tables as service

- **State:** fixed
- **Found by:** an independent tester, who read a change to the audit
- **How it showed:** It did not. A network that refused everyone with `account_limit` would have passed the audit's check
  of G17.
- **Cause:** The fix of bug 35 added the reason to those that say that a block or a budget is full, and so made the check
  looser.
- **Fix:** The list is again what it was before.
- **Cost:** none
- **Test:** The case "a long gap with full account tables" of `TestPlantedViolationsAreCaught`, which fails without the
  fix.
