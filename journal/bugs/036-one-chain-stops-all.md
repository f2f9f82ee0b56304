# 36. One chain can stop all promising by reporting a promise that the sequencers lack

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it, against G26.
- **Cause:** Any chain's report, at any time, stopped the leader.
- **Fix:** While most sequencers are trusted they hold every promise, so such a report now closes only that chain. After
  most have restarted, a false report cannot be told from a true one, because legs carry no signature of the sequencers.
  Believing it is what keeps a position from being signed twice (bug 69). Signed legs would close this case; that is a
  new protocol, and was not attempted.
- **Cost:** none
- **Test:** `TestAChainThatReportsAnUnknownPromiseStopsOnlyItself`, which fails without the fix.
  `TestAChainsFalseReportDoesNotKeepRestartedSequencersDown` is expected to fail.
- **Known issue:** After most sequencers have restarted, a faulty or hostile chain can keep them down by reporting a
  promise that was never made, until the operator overrides.
