# 281. After a pause, a gateway executes the old requests of a client that closed its WebSocket politely

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** 586 of 15,000 transfers were promised after their clients had sent a close frame, and had been
  refused elsewhere.
- **Cause:** The fix of bug 228 took an acknowledged answer as proof that the client is still there. A client that waits
  for the gateway's close frame acknowledges answers too, while the rest of its backlog is still on its machine.
- **Fix:** After a stall, the gateway pings a WebSocket that has late input, and the input stays late until the pong.
  That follows all of the backlog, and a close frame comes first. Bug 299 was a case that this missed. A proxy
  acknowledges answers too, and HTTP has no ping: behind a slow proxy, 11,830 of 15,000 pipelined transfers were
  promised in the same way. So an HTTP connection now ends with the answer to a request that waited through a stall. A
  request that a proxy first hands over after the stall, on another connection, looks like any new one: that is bug 6.
- **Cost:** A WebSocket may get a ping after a stall. A client that ignores pings is refused as `overloaded` until it
  pauses for a second, has sent 16 MiB, or a minute has passed. After a stall, HTTP clients must connect again, and the
  requests that they had pipelined get no answer.
- **Test:** `TestLateInputStaysLateUntilTheClientAnswersAPing` and
  `TestAnHTTPConnectionEndsAfterARequestThatWaitedThroughAStall`, which fail without the fix. The tester's script now
  passes, and so does a variant with HTTP behind a proxy, which failed before.
