# 90. An HTTP client that closes its sending side gets its transaction executed, but no answer

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `shutdown(SHUT_WR)` after the request, 20 of 20 requests were promised and none was answered.
- **Cause:** The server took the end of the input for the client's departure, over HTTP and on a WebSocket.
- **Fix:** After the end of the input, the connection stays for its answers, for up to 10 s. The client may have gone
  all the same, so after 500 ms no new work begins for it, and its calls are answered with what is known, such as
  `unavailable` for a request that was not forwarded.
- **Cost:** Work for a client that has closed its connection goes on for 500 ms.
- **Test:** `TestAClientThatClosesItsSendingSideIsAnswered`, which fails without the fix. The tester's script now
  passes.
