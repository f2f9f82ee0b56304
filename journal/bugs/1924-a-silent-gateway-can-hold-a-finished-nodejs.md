# 1924. A silent gateway can hold a finished Node.js program for 10 s

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** It is what the fixes of [1260](1260-silent-gateway-keeps-node-alive.md) and of bug 471 left.
- **Cause:** `fetch` does not end a TLS handshake when its call is aborted, and the read of an aborted wait runs to its
  end.
- **Fix:** The read of an aborted wait or stream begins no further attempt.
- **Still open:** The TLS handshake. `fetch` offers no way to end it, and another HTTP client would bypass users' proxies.
- **Test:** "an aborted wait does not retry its read, which would keep the program alive", in the SDK.
