# 464. After a long outage, most polls of a batch get `rate_limited`

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** With Ferrow killed and the public limits, 600 of a batch of 1,000 polls for receipts ended in
  `rate_limited` after four minutes, without reading the chain. The client had made no other call.
- **Cause:** The fix of bug 416. The polls that had used up their time in their lane left it all at once, and had no
  time left to wait for the rate limit.
- **Fix:** A poll may wait for the rate limit for 10 s beyond its four minutes, which is enough for five full batches.
- **Cost:** Such a poll ends up to 10 s later.
- **Test:** `TestPollsThatHaveUsedUpTheirTimeStillWaitForTheRateLimit`, which fails without the fix.
