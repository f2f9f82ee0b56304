# 199. On SIGTERM a gateway drops the receipts of a client that is behind in reading

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** About a quarter of the promised requests of a busy WebSocket got no answer.
- **Cause:** The fix of bug 89 closed the socket 100 ms after the kernel had the last answer. The client's next message
  then reset the connection, which dropped what was unsent.
- **Fix:** The gateway sends a close frame behind the last answer, and keeps the socket until the client replies or
  closes.
- **Cost:** A client that does not reply to the close frame delays the stop by 10 s, within the limit of 12 s.
- **Test:** `TestAFinishingWebSocketWaitsForItsClientToRead`, which fails without the fix. The tester's script now
  passes.
