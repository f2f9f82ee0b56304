# 44. The fault tests under load used a cut-off of 3 s, and excused `overloaded`

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** No test on real processes held G18, G19 or G22 at the shipped settings.
- **Cause:** The allowances had been added so that a busy machine would not fail the tests.
- **Fix:** The allowances and the flag `-brisk` are gone. The fault tests, and the checker's own test, run at the
  shipped cut-off, lag limit and election timeout. The stall test keeps its long stalls, and adds a short one. Their
  load stays at 60 requests a second, which the race detector can serve; full load is for the fault schedules (bug 47).
- **Cost:** A machine that stands still for half a second can now fail `make test`.
- **Test:** The tests marked † in docs/guarantees.md. An independent tester read the change.
