# 306. Cancelling a group of calls sends the Go client back to a silent gateway

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A job cancelled 200 calls at once. A quarter of the other payments then took 2 s, or ended in
  `outcome_unknown`.
- **Cause:** The fix of bug 291 added up the waits of attempts that ran at the same time. And with many calls under one
  context, its end could reach an attempt before it reached the pool, which then took the attempt for a failure of the
  gateway. That made the tester's script fail again, on three cores.
- **Fix:** Time that several attempts have waited counts once, and an attempt that ends with its caller's context is
  never a failure. And callers that give up send the client to a gateway that has failed it only after 2 s without any
  answer, the same silence for which it had left that gateway.
- **Cost:** A lock at the end of each attempt. Callers with short timeouts need 2 s in all to return to a gateway that
  has recovered.
- **Test:** `TestCallersThatGiveUpTogetherCountTheirWaitOnce`, `TestAnAttemptThatEndsWithItsContextIsNotTheNodesFailure`
  and `TestACallerThatGivesUpDoesNotSendThePoolBackToAFailingEndpoint`, which fail without the fix. The tester's script
  now passes.
