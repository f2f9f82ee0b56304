# 1325. A request whose penalty was paid later got `expired`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Its promise broke, and a repeat after 72 s was told that no copy had been admitted.
- **Cause:** Free nonces were taken for proof of that, but a missed leg frees its nonce.
- **Fix:** Before it passes on `expired`, [the resolver](../resolver.md) searches the record for the request, and answers
  with that promise.
- **Cost:** `expired` needs an oracle. A request that is older than the record gets `pruned`.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`
