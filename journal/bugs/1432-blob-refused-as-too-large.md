# 1432. A blob transaction was refused as `too_large`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The advice was to stay within 128 KiB, which none can.
- **Cause:** The size was checked before the type.
- **Fix:** The type comes first.
- **Cost:** none
- **Test:** `TestATransactionWithABlobIsRefusedForItsType`
