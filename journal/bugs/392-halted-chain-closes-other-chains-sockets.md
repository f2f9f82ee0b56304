# 392. While one chain is down, waiting polls cost their address its connections to other chains

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With Ferrow killed, ten reads of its receipts a second made the gateway close the same client's
  WebSocket to Quay.
- **Cause:** Since the fix of bug 330, each such poll over HTTP keeps its connection. They filled the address's 100, and
  the connection that had been silent longest was closed.
- **Fix:** While an address has a wallet's poll under way over HTTP, or a call that waits there for the rate limit, its
  WebSockets are closed last. A WebSocket's polls do not count, since they take no further connection. The first fix
  closed the polls before all other connections, which caused bug 396. Since bug 402, a poll counts only once an
  attempt has failed, or the chain is silent (bug 405).
- **Cost:** Such an address, at its limit of connections, loses an HTTP call before it loses an idle WebSocket.
- **Test:** `TestWaitingPollsCostNoWebSocketItsConnection`, which fails without the fix. The tester's script now passes.
