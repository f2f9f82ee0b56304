# 1922. Large batches that wait take all of a client's turns

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **Known issue:** Large batches that wait in the book hold up their client's other large ones, and in the SDK all its
  calls.
- **How it showed:** 48 batches of over 16 KiB that wait in the book hold up the client's other requests. So do smaller
  ones where no WebSocket can be opened.
- **Cause:** The fix of [1142](1142-waiting-batches-take-all-turns.md) shares a WebSocket only among small batches,
  since on a slow link a large one would delay the others.
- **Fix:** In the Go client, large batches get at most 40 of the 48 turns, so other calls go on. The same was undone
  in the SDK, where an independent check found that signed requests then waited until the whole backlog was signed.
- **Cost:** A sixth fewer large batches are under way at once.
- **Still open:** The SDK is unchanged. In Go, a large batch still waits behind 40 others, and a small one behind 48 where no WebSocket opens.
- **Test:** `TestLargeBatchesLeaveTurnsForOtherRequests`.
  `TestALargeBatchTakesNoConnectionWhileOthersWait` is expected to fail.
