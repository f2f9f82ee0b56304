# 1589. A waiting request can be admitted after its client has left

- **State:** open
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **Known issue:** A waiting request can be admitted after its client has left (G10).
- **How it showed:** A request may wait in the book for 8.5 s, also once its connection has closed. G10 says so.
- **Cause:** Nothing tells the book that the client has gone.
- **Fix:** None was kept. In [a patch](../withdrawing-waiting-requests.patch), the gateway puts a withdrawal into the
  log, and the book ends the wait. Each half worked in a unit test. It is a new kind of request in the stored log, which
  a replica of release 4 cannot read. It still lacks the wait for `finish-upgrade`, a check that a gateway withdraws
  only its own requests, and any run of whole nodes. It would also only shorten the time: a server cannot tell a client
  that has left from one that has closed its sending side and still reads, and a withdrawal can lose the race with the
  admission. `expiresAtMs` bounds the wait exactly.
- **Test:** `TestAWaitingRequestIsWithdrawnWhenItsClientLeaves` is expected to fail.
