# 399. Waiting polls that offer HTTP/2 still cost their address its WebSockets

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With Ferrow killed, polls with the header `Upgrade: h2c`, as `curl --http2` sends it, made the
  gateway close the same address's WebSocket to Quay.
- **Cause:** The fix of bug 392 took a request with any `Upgrade` header for a WebSocket, whose polls do not count.
- **Fix:** Only `Upgrade: websocket` marks a connection as a WebSocket, as in the JSON-RPC server.
- **Cost:** None.
- **Test:** `TestWaitingPollsCostNoWebSocketItsConnection`, whose poll offers HTTP/2, and which fails without the fix.
