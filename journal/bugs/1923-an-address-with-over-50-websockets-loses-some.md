# 1923. An address with over 50 WebSockets loses some when a chain falls silent

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** It is what the fix of [405](405-silent-chain-closes-other-sockets.md) left.
- **Cause:** For 500 ms a silent chain looks healthy. The address's polls then fill its 100 connections, and idle
  WebSockets go first.
- **Fix:** None was tried. Sparing WebSockets always would bring back bug 402.
- **Test:** `TestTheFirstPollsCostAnAddressWithManyWebSocketsNone` is expected to fail.
