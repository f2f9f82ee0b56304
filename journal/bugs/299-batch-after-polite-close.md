# 299. After a pause, a gateway executes the batch of a client that closed its WebSocket, if a read came before it

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Up to 237 of 750 transfers were promised 6 s after their clients had sent a close frame, and had
  been refused elsewhere.
- **Cause:** The fix of bug 281 sent its ping only when a request for a promise was dispatched. While the batch was
  still arriving there was none, so the acknowledged answer to the read ended the lateness.
- **Fix:** The ping is sent as soon as late input is found.
- **Cost:** A WebSocket that only reads may get a ping after a stall too, on any node.
- **Test:** `TestLateInputStaysLateUntilTheClientAnswersAPing`, whose backlog now starts with a read, and which then
  fails without the fix. The tester's script now passes.
