# 1902. A request whose promise an override has lost gets `expired`

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** wrong answer
- **Known issue:** A request with a distant expiry gets `expired` although an override has lost a broken promise for it
  (G10).
- **How it showed:** The answer said that no copy had been admitted, though its sender may hold a receipt. None of its
  transactions was in a block.
- **Cause:** `checkNeverPromised` took the record for complete.
- **Fix:** The book notes the time of the override. A request whose limits end before that, or within a grace period
  after it, gets `pruned`. The same holds at the start of a successor. A request does not say when
  it was first sent, and no node has a trace of such a promise.
- **Cost:** For 30 s after an override, a new request that expires gets `pruned` too.
- **Attempt:** [A patch](../no-expiry-after-an-override.patch) says `pruned` for every expiry after an override. That is
  never false. But a new request then never gets `expired` again on that network, as the first test below showed, so the
  patch was dropped. A bound on how far ahead a request's limits may end would make the doubt end too. It would refuse
  requests that release 4 takes, and is left to try.
- **Test:** `TestARequestWhosePromiseMayBePrunedOrLostIsNotCalledExpired` and `TestTheBookTellsWhenItWasOverridden`,
  which fail without the fix. `TestADistantExpiryDeniesNoPromiseThatAnOverrideMayHaveLost` is expected to fail. So is
  `TestARequestThatExpiresAfterAnOverrideIsToldSo`, which shows the cost.
- **Still open:** A request whose limits end over a grace period after an override or a recovery gets `expired`, even if that
  lost a promise for it whose legs all missed. Its receipt can still be claimed.
