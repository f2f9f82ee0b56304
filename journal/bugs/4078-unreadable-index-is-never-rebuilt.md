# 4078. An oracle never rebuilds a part of its index that has an unreadable sector

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Most calls of `keelhaul_findPromise` failed with "input/output error" for good, while the oracle stayed ready.
- **Cause:** Only a wrong checksum and a missing file counted as damage.
- **Fix:** `disk.IsDamage` counts `EIO` too. The index uses it, and so do the copies of a chain's checkpoint and of an engine's state. Files that
  cannot be made again still stop their node, since `EIO` may pass.
- **Cost:** none
- **Test:** `TestARunWithAnUnreadableSectorIsBuiltAgain`
