# 1322. A bound leg that was promised or final got `bundle_required`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A wallet that sent the leg alone was refused, and not told "already known".
- **Cause:** The gateway looked for an earlier payment after only four kinds of refusal.
- **Fix:** The book says with each refusal whether the nonces are free. Unless they are, [the resolver](../resolver.md)
  checks it.
- **Cost:** An optional field in the leader's answer.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`
