# 1349. A broken transaction read as null after 72 s

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `eth_getTransactionByHash` said `promise_broken` at first, and then null. A bundle's lost leg was
  always null.
- **Cause:** Only the leader was asked for a promise that no chain had seen, and only by the ID of a request with one leg.
- **Fix:** The look-up asks [the resolver](../resolver.md), which searches the record and the sequencers by any leg's hash.
- **Cost:** The look-up of an unknown hash also reads from an oracle and a sequencer.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`, `TestTheLostLegOfABundleIsNotNull`
