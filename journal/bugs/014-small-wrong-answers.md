# 14. Small wrong answers

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** (a) `penalty_too_low` advised a higher fee even above `maxPenalty`. (b) The dashboard said "No
  promise" for a bundle leg's hash. (c) In overload, invalid JSON got `overloaded`. (d) WebSocket text was not checked
  for UTF-8. (e) The bench's figure for disk writes was up to ten times too high after a power cut. (f) The error of an
  unreadable old batch was dropped. (g) A panic lost the log lines that were still queued.
- **Cause:** (c), (d) and (g) were shortcuts for speed. (e) came from the kernel's `write_bytes`. On ext4, we saw it
  count 797 KB for each write of 4 KB into a file that had been read back into an empty page cache, and 4 KB before. The
  runs with power cuts were not repeated.
- **Fix:** (a) The refusal names the largest penalty. (b) The page says that it has no receipt to show, and that there
  may be a promise all the same. (c) Every message is validated. (d) Such a message closes the socket with status 1007.
  (e) Package disk counts what it writes. (f) It is logged, at most once in 10 s. (g) A panic on the event loop first
  writes the queue. A first fix made logging wait, which was bug 219. Go has no hook for a panic on another goroutine,
  and holding the crash open with a full pipe only hung the process. So the lines that are not written yet are the label
  of a waiting goroutine, which the runtime prints in its crash report.
- **Cost:** A refusal in overload validates the whole call again, as it did before journal/overload.md's "Cheaper
  refusals"; that was not measured. A crash report lists all goroutines, and each logged line starts a short goroutine.
- **Test:** `TestARefusalSaysWhatCanBeChanged`, `TestInvalidJSONIsMalformedEvenInOverload`, `FuzzSocket`,
  `TestAnUnreadableBatchIsLoggedOnce`, `TestQueuedLinesAreWrittenBeforeAPanicLeavesTheEventLoop`,
  `TestQueuedLinesOutliveAPanicOnAnyGoroutine` and `TestWrittenBytesCountsWhatWasWritten`, which fail without the fix.
  `TestDashboardInABrowser` checks the new words.
