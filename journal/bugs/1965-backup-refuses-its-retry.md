# 1965. After a full disk, the retry of `backup` was refused with "not empty"

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The directory had only `manifest.new`, or a `genesis.json` that was cut short.
- **Cause:** The first counted as a foreign file, and the second as the mark of a complete backup.
- **Fix:** Both count as an incomplete backup.
- **Test:** `TestABackupThatAFullDiskHasCutShortCanBeRepeated`, which failed before the fix.
