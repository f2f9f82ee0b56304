# 89. On SIGTERM a gateway exits without answering calls that it has forwarded

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Sync calls, parts of large batches and requests in a disk stall were promised, and their clients
  got only a closed connection.
- **Cause:** The shutdown waited for the Forwarder's backlog, and for only 3 s. Calls that wait for a block or an oracle
  are not in that backlog, and the rest of a started batch was dropped.
- **Fix:** The shutdown waits for answers. A WebSocket starts no further message, and is closed once every answer is
  written (`jsonrpc.Sockets`). HTTP requests get the same time.
  A client that was behind in reading still lost answers: see bug 199.
- **Cost:** A gateway may take up to 12 s to stop.
- **Test:** `TestAGatewayThatStopsAnswersTheCallsThatItHasStarted`, which fails without the fix. Both of the testers'
  scripts now pass.
