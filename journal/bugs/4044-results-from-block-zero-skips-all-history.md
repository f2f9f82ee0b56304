# 4044. `keelhaul results --from-block 0` skips every earlier result, and calls their blocks final

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An indexer that started from the genesis got no earlier leg, and no error. `sequenced --from 0` did the same.
- **Cause:** A flag of 0 could not be told from no flag.
- **Fix:** Both flags read 0 as the first position.
- **Cost:** None.
- **Test:** `TestAStreamFromZeroBeginsWithTheFirst`.
