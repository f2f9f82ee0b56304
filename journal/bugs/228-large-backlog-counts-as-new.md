# 228. After a pause, a gateway executes old requests that did not fit into its sockets

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With 330 KB waiting on each of 100 connections, 291 to 4,858 of 15,000 transfers were promised
  after their clients had left and been refused elsewhere.
- **Cause:** The fix of bug 198 takes data that arrives after a stall as a sign that the client is still there. But what
  did not fit into the gateway's socket waits on the client's machine, even after a close, and arrives once the gateway
  reads.
- **Fix:** Before a connection is read after a gap, the kernel is asked whether input has lain there unread
  (`poll/age.go`). If so, all that follows keeps that input's date, until the socket has been emptied and the client has
  acknowledged an answer. A client that has closed never does. That holds for HTTP and WebSockets alike. An earlier
  attempt used a fixed time instead, and either missed requests or refused clients that had stayed. A WebSocket that
  was closed with a close frame still acknowledged answers: see bug 281.
- **Cost:** After a stall, a client that has stayed is refused as `overloaded` until its backlog is read, for at most 16
  MiB. A read of a connection that was idle for 250 ms costs one or two more system calls.
- **Test:** `TestRequestsThatWaitedOnTheClientsMachineAreDatedBack`, which fails without the fix, and
  `TestAClientThatHasStayedIsServedBehindItsBacklog`. The tester's script passed three runs of three.
