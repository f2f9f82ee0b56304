# 3106. A request that fails its estimate spoils those after it

- **State:** fixed
- **Found by:** an independent check of results and pruning
- **How it showed:** The TypeScript client sent two requests at once. The first had a call that takes a place, and one that reverts. The second only took that place. Both got
  `would_revert`, although the first was never signed, and the second would have succeeded. The Go client had the same code.
- **Cause:** A batch is estimated in one question, where each call runs after all earlier ones, also after the good calls of a request that fails.
- **Fix:** After a request of several calls has failed, both clients estimate the later ones again without it. That costs further round trips only then.
- **Test:** `TestAFailedRequestLeavesNoTraceInLaterEstimates`, and `sdk/test/estimate.test.ts`.
