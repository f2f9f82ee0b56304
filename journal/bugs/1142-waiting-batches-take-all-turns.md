# 1142. Batches that wait in the book take all of a client's turns

- **State:** fixed
- **Found by:** the fix of [bug 632](632-waiting-request-holds-up-its-client.md), which left it
- **How it showed:** Behind 120 waiting requests, another took up to 7.4 s.
- **Cause:** Each waiting batch kept an HTTP connection, and so one of 48 turns, or of 32 if it named a first block.
- **Fix:** [It gives up its turn](../waiting-batches.md), and other calls share a WebSocket.
- **Cost:** A second transport in each client. It does not help batches of over 16 KiB, or where no WebSocket can be opened.
- **Test:** `TestRequestsThatWaitInTheBookHoldUpNoOthers`, and the SDK's "requests that wait in the book hold up no others"
