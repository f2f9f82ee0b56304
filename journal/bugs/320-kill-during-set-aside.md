# 320. Each kill of a chain that is setting records aside leaves another copy of them

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a test, the next start copied the same records again. Nothing was lost.
- **Cause:** The fix of bug 235 undid an attempt that failed, but a process that is killed undoes nothing.
- **Fix:** The copy leaves out the records that are there already.
- **Cost:** none
- **Test:** `TestRecordsThatWereSetAsideBeforeAKillAreNotCopiedAgain`, which fails without the fix.
