# 1922. Large batches that wait take all of a client's turns

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** 48 batches of over 16 KiB that wait in the book hold up the client's other requests. So do smaller
  ones where no WebSocket can be opened.
- **Cause:** The fix of [1142](1142-waiting-batches-take-all-turns.md) shares a WebSocket only among small batches,
  since on a slow link a large one would delay the others.
- **Fix:** None was tried.
- **Test:** `TestALargeBatchTakesNoConnectionWhileOthersWait` is expected to fail.
