# 242. After a long outage, a new stream may never find its start

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** In a test, a stream that had waited for an hour ran into the rate limit while it looked for its
  start. It would then begin the search again.
- **Cause:** The search read every settlement block back to the moment at which the stream was opened.
- **Fix:** That of bug 212, in both clients: the search takes two reads.
- **Cost:** none
- **Test:** `TestAStreamFindsItsStartWithinARateLimit`, which fails without the fix.
