# 1331. A look-up went final, null, final while an oracle restarted

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Only the archive oracle still had the promise.
- **Cause:** A failed call to the other oracles was taken for "not found".
- **Fix:** A null needs every oracle's word that it lacks that part of the record; see [the resolver](../resolver.md).
- **Cost:** Such a look-up is `unavailable` while that oracle is away.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`
