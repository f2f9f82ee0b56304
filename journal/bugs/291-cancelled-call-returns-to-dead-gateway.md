# 291. A cancelled call sends the Go client's other calls back to a silent gateway

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a failover, calls that were cancelled at once made other payments take 2 s, or end in
  `outcome_unknown`.
- **Cause:** The endpoint pool took an attempt that its caller gave up for a failure of the endpoint.
- **Fix:** Such attempts count only once they have together waited 250 ms, with no answer between them.
  Bug 306 showed that this was not enough, and changed it.
- **Cost:** Callers whose timeouts are shorter than that need several calls to leave a silent gateway.
- **Test:** `TestCallersThatGiveUpMoveThePoolOnlyOnceTheyHaveWaitedAWhile`, which fails without the fix. The tester's
  script now passes.
