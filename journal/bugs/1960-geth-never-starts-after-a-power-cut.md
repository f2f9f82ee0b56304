# 1960. After a power cut, a new geth never started again

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Each start ended with "invalid JWT secret", and the chain's promises broke.
- **Cause:** geth does not fsync `jwt.hex`, and makes it anew only if it is missing. With every file outside its
  database emptied or zeroed, its store of peers and our `genesis.json` stopped it too.
- **Fix:** Each start removes a secret that is not whole, and the unused stores of peers and blobs. `genesis.json` is
  fsynced before any other file is made, and is repaired also if it has zeros.
- **Test:** `TestGethStartsAfterAPowerCutHasTakenItsFirstWrites`, which failed before the fix.
