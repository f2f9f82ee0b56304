# 21. Old repeats get `outcome_unknown` instead of their promise

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** Clients repeated 100,000 requests at once, and 63,684 were declined after 2 s.
- **Cause:** One goroutine read and signed all old batches, read 64 KiB for each, and declined a repeat 3 s before its
  gateway would give up.
- **Fix:** Half of the cores answer old repeats, a stored run of batches is 8 KiB, and a repeat may wait for 4.5 s. A
  burst that needs longer is still declined, and no fix can rule that out. Each answer costs at least a read and a
  Merkle proof, clients may repeat any number of requests at once, and G16 requires an answer within 5 s. So some burst
  always outlasts the time. `outcome_unknown` is then the only true answer. Storing the signed trees would raise the
  size of that burst, at the price of more writes for every promise, and would not remove it.
- **Cost:** A flood of old repeats can take half of the leader's cores instead of one.
- **Test:** `TestOldRepeatsAreAnsweredConcurrentlyWhileTheirGatewayWaits`, which fails without the fix.
  `TestARepeatBehindTooManyOthersIsDeclined` is expected to fail. The tester's script passed once with the whole fix. It
  had failed before the runs were made smaller.
- **Known issue:** If clients repeat more old requests at once than the leader can sign again in 4.5 s, the rest get
  `outcome_unknown`. They get their promise when they ask again.
