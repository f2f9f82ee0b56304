# 1923. An address with over 50 WebSockets loses some when a chain falls silent

- **State:** open
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **Known issue:** An address with over 50 WebSockets can lose some when a chain falls silent (G57).
- **How it showed:** It is what the fix of [405](405-silent-chain-closes-other-sockets.md) left.
- **Cause:** For 500 ms a silent chain looks healthy. The address's polls then fill its 100 connections, and idle
  WebSockets go first.
- **Fix:** An attempt spared an address's WebSockets from its ninth HTTP call on. The bug's test passed then. It was dropped,
  because an address with many idle WebSockets and nine calls would lose HTTP connections in their place, with no fault.
  That is bug 402, in which wallets fail payments that are made.
- **Test:** `TestTheFirstPollsCostAnAddressWithManyWebSocketsNone` is expected to fail.
