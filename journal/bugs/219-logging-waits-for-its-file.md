# 219. A node waits up to 5 ms for each line of its log

- **State:** fixed
- **Found by:** an independent tester, by reading
- **How it showed:** In a test with a file that takes 1 ms for a write, 100 lines held their caller for 100 ms. The
  runbook says that a node never blocks on logging.
- **Cause:** The fix of bug 14 made every caller wait, so that its line was written before it could panic.
- **Fix:** No caller waits. A panic on the event loop writes the queue before it ends the process, as one on the main
  goroutine already did.
- **Cost:** A panic on any other goroutine writes no queued line. The crash report shows them instead (bug 14).
- **Test:** `TestASlowFileDelaysNoCaller`, which fails without the fix, and
  `TestQueuedLinesAreWrittenBeforeAPanicLeavesTheEventLoop`.
