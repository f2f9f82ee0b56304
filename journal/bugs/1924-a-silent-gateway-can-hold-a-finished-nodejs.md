# 1924. A silent gateway can hold a finished Node.js program for 10 s

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **Known issue:** A silent gateway can hold a finished Node.js program for 10 s.
- **How it showed:** It is what the fixes of [1260](1260-silent-gateway-keeps-node-alive.md) and of bug 471 left.
- **Cause:** `fetch` does not end a TLS handshake when its call is aborted, and the read of an aborted wait runs to its
  end.
- **Fix:** The read of an aborted wait or stream begins no further attempt.
- **Still open:** The TLS handshake. `fetch` offers no way to end it, and another HTTP client would bypass users' proxies.
- **Attempt:** Under Node.js 20, a bare `fetch` to a silent port held its program for 10.5 s. Calling `unref` on the sockets of the
  channel `net.client.socket` changed nothing. A dispatcher with a connect timeout of 2 s cut that to 2.5 s. It would replace the
  user's own dispatcher, with its proxy and certificates, so it was not put into the SDK.
- **Second attempt:** Node.js 20 does not publish a TLS socket on that channel at all. [A trial](../ending-a-handshake.patch) caught the connection's handle with
  `async_hooks` instead, and called `unref` on it after the abort. The program then ended after 0.35 s in place of 10.6 s. But telling our connection from the
  user's takes an `AsyncLocalStorage`, and with that and the hook, a million `await`s took 324 ms in place of 83, in one run on a busy host. All of the user's
  program would pay that, so it was not put into the SDK. A hook that is on only while `fetch` connects was not tried.
- **Test:** "an aborted wait does not retry its read, which would keep the program alive", in the SDK. The test
  "an aborted wait ends its TLS handshake, which would keep the program alive" is expected to fail.
