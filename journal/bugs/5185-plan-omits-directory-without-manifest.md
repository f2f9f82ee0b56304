# 5185. `recover` leaves out a data directory that has lost its manifest, and does not say so

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Among several data directories, one had no `manifest-*.owner`. The plan used none of its data, and did not name it.
- **Cause:** Only a manifest made a directory a node's. The plan named a directory without one only if the operator had named that very one.
- **Fix:** `inspect` and the plan name a directory without a readable manifest that has two of the files that a recovery salvages, or one and a
  node's name. Its data is still left out, since nothing says whose it is.
- **Cost:** None.
- **Test:** `TestAPlanNamesADataDirectoryThatHasLostItsManifest`, which fails without the fix.
