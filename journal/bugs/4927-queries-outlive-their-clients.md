# 4927. Long queries of the record run on after their client has left

- **State:** fixed
- **Found by:** [measuring each read](../cost-of-each-read.md)
- **How it showed:** Calls of `keelhaul_getEvents`, `keelhaul_getFullPages`, `keelhaul_getStatement`, `keelhaul_findPromise` and
  `keelhaul_getSettlementBlock` ran to their ends. Since calls share turns, a client could begin hundreds and hang up.
- **Cause:** Between two steps they let others go first, and did not look at their context.
- **Fix:** They end at the next step.
- **Cost:** none
- **Test:** `TestALongQueryEndsOnceItsClientHasLeft`
