# 1376. A chain's removal wrote an action that the specified rules skip

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With 400 accounts, the balances moved by an action of 12,127 bytes.
- **Cause:** The specification named only splits as an exception to the limit on length.
- **Fix:** It names this action too. The code stays, because records that have such actions must replay to the same
  balances.
- **Test:** `TestTheRulesNameEveryActionThatMayBeLong`
