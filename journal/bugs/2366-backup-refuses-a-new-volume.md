# 2366. `backup` refused a newly formatted volume

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It said that the directory was not empty.
- **Cause:** The volume had `lost+found`, for which two other places each had an exception.
- **Fix:** `disk.OS` leaves it out of every listing, and those exceptions are gone.
- **Test:** `TestEveryCommandTakesANewlyFormattedVolume`.
