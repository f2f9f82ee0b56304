# 236. A request that waits behind a younger one outlives its time limits

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** By reading, and in a test. A request that had taken up to 2 s to reach the Forwarder could be sent,
  or be answered, that much later than its limits of 3 s and 5 s allow.
- **Cause:** The Forwarder expired requests only from the front of its queues, though they are not in the order of their
  ages.
- **Fix:** Every 100 ms, all requests are searched. One that expires in the middle of a frame in flight gets its answer
  then, and only keeps its place among the frame's outcomes.
- **Cost:** Ten passes a second over the requests that wait.
- **Test:** `TestAnOldRequestExpiresBehindANewOne` and `TestAnOldRequestExpiresBehindANewOneInItsFrame`, which fail
  without the fix.
