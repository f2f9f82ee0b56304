# 198. A busy gateway that was paused executes requests whose clients have left

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Of 15,000 transfers that waited through a pause and were refused elsewhere, over 9,000 were
  promised after it.
- **Cause:** The fix of bug 6 dated back only what was read within 250 ms of the stall, and a long backlog takes longer
  to read.
- **Fix:** For a minute after a stall, the gateway asks the kernel when a request's connection last received data. If
  nothing has come since the stall, the request is dated back however late it is read. A client that goes on sending on
  the same connection has not left, and its requests count as new, as G10 allows after silence. This missed old requests
  that queue behind new ones (bug 227, fixed), and those that did not fit into the gateway's socket (bug 228, fixed). A
  second stall also hid the first (bug 233, fixed).
- **Cost:** One system call for each request in that minute. A wallet call that began before the stall may be refused as
  `overloaded` when it asks again.
- **Test:** `TestARequestThatIsReadLongAfterAStallIsNotForwarded`, which fails without the fix. The tester's script now
  passes.
