# 1902. A request whose promise an override has lost gets `expired`

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** The answer said that no copy had been admitted, though its sender may hold a receipt. None of its
  transactions was in a block.
- **Cause:** `checkNeverPromised` took the record for complete.
- **Fix:** After an override, or in a successor, `expired` needs a `min` beyond every block that the lost log could have
  promised. Any other request gets `pruned` with `limitsPassed`. Release 5 guessed from the end of the request's limits, and
  [a patch](../no-expiry-after-an-override.patch) that never said `expired` again was dropped. See [limits-by-any-clock.md](../limits-by-any-clock.md).
- **Cost:** On such a network, a request without a `min` never gets `expired`. Both clients always send one.
- **Test:** `TestOnlyAFirstBlockBeyondALostLogRulesOutItsPromise`, `TestADistantExpiryDeniesNoPromiseThatAnOverrideMayHaveLost`,
  and in the simulation `TestARequestThatExpiresAfterAnOverrideIsToldSo`.
