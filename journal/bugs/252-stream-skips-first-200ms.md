# 252. With no fault, a new stream can skip the events of its first 200 ms

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** About one stream in ten never yielded the caller's own first promises.
- **Cause:** The fix of bug 86 went back only if the first page came over 200 ms after the opening. A block that came
  sooner was skipped.
- **Fix:** A page says for how long the node has had its newest block, by a monotonic clock. Both clients go back unless
  that block is older than the stream.
- **Cost:** A page has the new field `ageMs`. A stream that opens just as a block comes, or at a node that does not give
  the field, begins with events from about two blocks before.
- **Test:** `TestAStreamGoesBackOnlyForABlockThatMayHaveComeSinceItWasOpened` and its counterpart in the SDK, which fail
  without the fix, and `TestAPageSaysForHowLongTheStoreHasHadItsBlock`, which fails if the field is not set or not
  encoded. The tester's script now passes.
