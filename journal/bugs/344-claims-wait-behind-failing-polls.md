# 344. Claims wait behind polls that fail slowly, until their window has closed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The sequencers stopped with 1,200 unpublished promises while the oracles were paused. Neither
  client claimed any of them in time through the gateways, nor did the SDK's `claim`. Their penalties were lost.
- **Cause:** Since the fix of bug 313, polls and claims shared 32 turns, and a poll that fails keeps its turn for ten
  seconds. A wait also claimed only after its own poll had ended.
- **Fix:** Polls and claims have separate turns. A wait's claim runs by itself, 3 s after the wait began, unless a poll
  has shown the promise in the record by then. The answer to a claim counts only together with a verdict that was read
  after it. In Go, `Claim` takes the same turns as the claims of `WaitVerdict`.
- **Cost:** A client reads 16 verdicts at once, and no longer 32. Its 256 claims go in 8 batches of 32. A wait reports a
  refused claim only once it has read the verdict again.
- **Test:** `TestClaimsWaitForNoPoll`, and "claims wait for no poll" in the SDK, which fail without the fix.
