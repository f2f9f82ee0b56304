# 1750. After `recover`, a sender's latest payment was forgotten

- **State:** fixed
- **Found by:** reading, during the fix of bug 1326
- **How it showed:** Beyond the index of pruned blocks, its resend would have got "nonce too low".
- **Cause:** The new checkpoint was made from the accounts alone.
- **Fix:** It has the latest payments too.
- **Test:** `TestARecoveredChainRemembersItsPrunedTransactions`
