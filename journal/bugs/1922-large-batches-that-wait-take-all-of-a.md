# 1922. Large batches that wait take all of a client's turns

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** 48 batches of over 16 KiB that wait in the book hold up the client's other requests. So do smaller
  ones where no WebSocket can be opened.
- **Cause:** The fix of [1142](1142-waiting-batches-take-all-turns.md) shares a WebSocket only among small batches,
  since on a slow link a large one would delay the others.
- **Fix:** In both clients, large batches get at most 40 of the 48 turns, so other calls go on. The SDK counts only the
  transactions' bytes, so it misses a batch that only its JSON takes over 16 KiB.
- **Cost:** A sixth fewer large batches are under way at once.
- **Still open:** A large batch still waits behind 40 others, and a small one behind 48 where no WebSocket opens.
- **Test:** `TestLargeBatchesLeaveTurnsForOtherRequests`, and its counterpart in the SDK.
  `TestALargeBatchTakesNoConnectionWhileOthersWait` is expected to fail.
