# 392. While one chain is down, waiting polls cost their address its connections to other chains

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With Ferrow killed, ten reads of its receipts a second made the gateway close the same client's
  WebSocket to Quay.
- **Cause:** Since the fix of bug 330, each such poll over HTTP keeps its connection. They filled the address's 100, and
  the connection that had been silent longest was closed.
- **Fix:** An HTTP connection with a wallet's poll under way, or one that waits for the rate limit, is closed before any
  other. A WebSocket's polls do not count, since they take no further connection.
- **Cost:** At its limit of connections, an address loses a poll, with any batch that holds it, before it loses an idle
  connection.
- **Test:** `TestWaitingPollsCostNoWebSocketItsConnection`, which fails without the fix. The tester's script now passes.
