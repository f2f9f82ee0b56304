# 1390. A page of actions that held a payout could not be read

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Every node answered -32603.
- **Cause:** `describeAction` took any other kind of action for an operator transaction.
- **Fix:** It has a case for each kind. An operator transaction also shows its chain's name, its funding and its balances.
- **Cost:** None.
- **Test:** `TestAPageDescribesEveryKindOfAction`
