# 55. Two `keelhaul archive` runs that overlap damage a finished archive file

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A run that had been held up wrote into the file that a second run had finished, and `replay` then
  failed.
- **Cause:** `Archive` took no lock, and both runs used the temporary name `unfinished`.
- **Fix:** `Archive` locks the archive's directory. A second run fails at once, so that the runs of a timer do not pile
  up.
- **Cost:** none
- **Test:** `TestOnlyOneRunWritesToAnArchive`, which fails without the fix. The tester's script now passes.
