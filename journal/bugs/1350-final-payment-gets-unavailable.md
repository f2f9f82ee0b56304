# 1350. Without settlement, the resend of a final payment got `unavailable`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The chain had the payment, so "already known" was due.
- **Cause:** As in bug 1322.
- **Fix:** As in bug 1322. Without a leader, [the resolver](../resolver.md) asks the chain for up to 250 ms, for at most 32
  requests at once.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`
