# 1381. Twenty `OPTIONS *` requests hung an HTTPS gateway until its restart

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** After one client had pipelined such requests, the gateway completed no handshake and answered no read.
- **Cause:** Only the handler ended the task of a connection's handshake, and net/http answers `OPTIONS *` without the
  handler. Beneath TLS its watch for a hangup then waited for the turn that the server's goroutine held while it waited for
  that watch.
- **Fix:** The listener completes the handshake and ends the task before net/http gets the connection, with the code that
  the other roles' ports had for it. `OPTIONS *` goes to the handler, and is charged.
- **Cost:** `OPTIONS *` gets the status 400.
- **Test:** `TestWhatNetHTTPAnswersItselfHoldsNoTurnOfAnHTTPSPort` and `TestEveryRequestThatIsNoJSONRPCIsCharged`.
