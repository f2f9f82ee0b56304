# 1332. A successor gave null for inherited promises

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** That included one which its block 1 had paid. The statement had the penalty without its promise.
- **Cause:** Oracles indexed only their own record, and the gateway took that for complete.
- **Fix:** Oracles find and list the promises that block 1 judges. For those that a predecessor honored, only hashes are
  inherited, so the answer is `pruned`, with the block in which the chain has the transaction.
- **Test:** `TestASuccessorFindsAndListsThePromisesThatItHasJudged`
