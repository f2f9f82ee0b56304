# 1392. A node whose files had filled its disk could not start with a lower `retain_mib`

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** Every start ended with "no space left on device".
- **Cause:** `disk.Open` wrote a new index before the node could prune.
- **Fix:** On a full disk the index is left as it is. One that lags loses no record, and the next sync or start completes
  it.
- **Cost:** None.
- **Test:** `TestALogOpensAndIsPrunedOnAFullDisk`.
