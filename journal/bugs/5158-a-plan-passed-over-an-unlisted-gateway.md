# 5158. A plan did not name an unlisted gateway's directory that had lost its manifest

- **State:** fixed
- **Found by:** an independent check of the fixes of bugs 5185 and 5200
- **How it showed:** The directory was left out in silence, so nobody claimed its receipts.
- **Cause:** One known file counted only in a directory with a listed node's name, and a gateway has only one.
- **Fix:** `receipts` counts by itself.
- **Cost:** A plan may name another program's directory that has such an entry.
- **Test:** The last case of `TestAPlanNamesADataDirectoryThatHasLostItsManifest` fails without the fix.
