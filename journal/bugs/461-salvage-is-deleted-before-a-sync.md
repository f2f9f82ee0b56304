# 461. The blocks beyond damage are deleted before their new copies are durable

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a unit test, `beyond-damage` was deleted although the record could not be synced. A power cut
  just then could take up to 30 blocks that no other node had.
- **Cause:** A salvaged block counted as safe once the record could read it.
- **Fix:** The record is synced first.
- **Cost:** none
- **Test:** `TestTheSalvageStaysUntilTheRecordIsDurable`, which fails without the fix.
