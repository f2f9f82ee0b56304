# 1413. `pack` shipped a removed standby's key to its chain's host

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The tar file for `quay` had `keys/quay.standby.key`.
- **Cause:** A file belonged to the longest listed name with which it began.
- **Fix:** The rest of the name must be a known kind of key file.
- **Test:** `TestTheKeyOfARemovedStandbyBelongsToNoNode`
