# 228. After a pause, a gateway executes old requests that did not fit into its sockets

- **State:** open
- **Found by:** an independent tester
- **How it showed:** With 330 KB waiting on each of 100 connections, 291 to 4,858 of 15,000 transfers were promised
  after their clients had left and been refused elsewhere.
- **Cause:** The fix of bug 198 takes data that arrives after a stall as a sign that the client is still there. But what
  did not fit into the gateway's socket waits on the client's machine, even after a close, and arrives once the gateway
  reads.
- **Fix:** One was tried: once a connection has had an old request, its further ones count as old for a while. With
  250 ms the tester's script still failed in one run of two. With 2 s it passed three runs of three, but that would also
  refuse clients that have not left, even after a short stall, and there was no time to test it under faults. It was
  not kept.
- **Cost:** none
- **Test:** `TestRequestsThatWaitedOnTheClientsMachineAreDatedBack` is expected to fail.
- **Known issue:** If a client sent a paused gateway more than its socket holds, the gateway can execute those requests
  when it wakes, although the client has left and was refused elsewhere. Treat a request that got no answer as unknown,
  and send the same request again rather than a new one.
