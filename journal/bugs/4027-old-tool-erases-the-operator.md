# 4027. Release 5's `admin pause` erases the new operator from `notes.json`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A successor then went back to the replaced key.
- **Cause:** An older command rewrites that file without the fields that it does not know.
- **Fix:** The change is noted in `orders.json`, which no older command writes. The first note of this release copies one of release 6 there.
- **Cost:** A new file in the configuration.
- **Test:** `TestASuccessorTakesAnOperatorFromTheNotesOnlyIfTheRecordHasLostIt`.
