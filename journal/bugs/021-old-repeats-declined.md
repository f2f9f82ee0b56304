# 21. Old repeats get `outcome_unknown` instead of their promise

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** missed answer
- **In short:** In a flood of old repeats, some get `outcome_unknown` at first.
- **Known issue:** If clients repeat more old requests than the leader can sign again in 4 s, the rest get
  `outcome_unknown`. They get their promise when they ask again (G6).
- **How it showed:** Clients repeated 100,000 requests at once, and 63,684 were declined after 2 s.
- **Cause:** One goroutine read and signed all old batches, read 64 KiB for each, and declined a repeat 3 s before its
  gateway would give up.
- **Fix:** Half of the cores answer old repeats, a stored run of batches is 8 KiB, and a repeat may wait for 4.5 s. A
  burst that needs longer is still declined. Never declining was tried. The leader then answers every repeat, and the
  test below passes, but its client gains nothing: the gateway has ended the request with `outcome_unknown` at 5 s. With
  that limit taken out too, `TestADeferredRequestIsSentToTheNextLeaderAndExpires` fails, because requests then wait
  without bound, against G16. No fix can keep both. Each receipt takes some time and some bytes to send, even from a
  cache, so a network gives at most some number of them in 5 s. Clients may send more repeats than that at once. G16
  wants an answer for each within 5 s, so some get no receipt, and for a request that has a promise `outcome_unknown` is
  the only true answer left. No repeat ever gets another promise.
- **Cost:** A flood of old repeats can take half of the leader's cores instead of one.
- **Test:** `TestOldRepeatsAreAnsweredConcurrentlyWhileTheirGatewayWaits`, which fails without the fix.
  `TestARepeatBehindTooManyOthersIsDeclined` is expected to fail. The tester's script passed once with the whole fix. It
  had failed before the runs were made smaller.
- **What remains:** If clients repeat more old requests at once than the leader can sign again in 4.5 s, the rest get
  `outcome_unknown`. They get their promise when they ask again. Among several clients, those with many repeats get it
  after 4 s, so that the others are answered.
