# 1070. A bench that falls behind reports an outage of a network that serves

- **State:** fixed
- **Found by:** [an independent check](../runs/check-of-sharing-and-crowds.md)
- **How it showed:** At 25,000 requests a second on a busy host, the bench reported 15 s with no receipt and 340,543
  unanswered requests. Another client had no gap over 3 s, and 316,166 promises were honored that the bench did not hold.
- **Cause:** Answers wait in a queue until they are checked, and a client's timeouts did not count those. Once that queue
  was 2 s long, every client left its gateway as silent, dropped its queued answers, and sent all again. That doubled the
  load, and kept the queue long.
- **Fix:** Timeouts run on the checker's clock. With a single checker that was paused once for 2.5 s, at 55,000 a second,
  743,053 requests were refused as overloaded and 27,273 were unanswered. With the fix none were. Each is one run, and the
  host was busier in the first.
- **Test:** `TestAGatewayIsNotLeftForAnswersThatTheGeneratorHasYetToCheck`.
