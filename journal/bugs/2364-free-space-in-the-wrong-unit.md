# 2364. Free space was counted in the wrong unit

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** By reading: on a file system whose `Bsize` exceeds its `Frsize`, the alert and the guard on a full disk saw too much.
- **Cause:** Two places multiplied free blocks by `Bsize`.
- **Fix:** One function uses `Frsize`.
- **Test:** `TestSpaceIsCountedInFragments`.
