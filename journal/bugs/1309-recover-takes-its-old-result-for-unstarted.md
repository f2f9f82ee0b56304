# 1309. `recover` took its own old result for one that had never run

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After a second loss it said "Start the nodes". They signed numbers twice, and the bond was slashed.
- **Cause:** A result in `--out` stays unchanged however long its copies serve.
- **Fix:** Only a result that was written in place, and is inspected in place, counts as unstarted.
- **Cost:** None.
- **Test:** `TestAResultThatWasWrittenElsewhereProvesNoEnd`
