# 4250. `recover apply --out` fails if `keys` is a symbolic link

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It stopped with `is a directory`.
- **Cause:** A link to a directory was read as a file.
- **Fix:** Links are followed, and one to nothing is left out.
- **Cost:** None.
- **Test:** `TestAConfigurationIsCopiedThroughItsLinks`.
