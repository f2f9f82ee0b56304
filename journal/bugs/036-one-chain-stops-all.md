# 36. One chain can stop all promising by reporting a promise that the sequencers lack

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it, against G26.
- **Cause:** Any chain's report, at any time, stopped the leader.
- **Fix:** While most sequencers are trusted they hold every promise, so such a report now closes only that chain. After
  most have restarted, a false report cannot be told from a true one, because legs carry no signature of the sequencers.
  Believing it is what keeps a position from being signed twice (bug 69). No fix of this case is possible while bug 69
  stays fixed. Signed legs would expose a false report, but a hostile chain can just as well stay silent. The sequencers
  then get the same messages as when an honest chain is down and is the only witness of a lost promise, and there they
  must wait. This fix caused bug 194, and had a part in bug 195.
- **Cost:** none
- **Test:** `TestAChainThatReportsAnUnknownPromiseStopsOnlyItself`, which fails without the fix.
  `TestAChainsFalseReportDoesNotKeepRestartedSequencersDown` is expected to fail.
- **Known issue:** After most sequencers have restarted, a faulty or hostile chain can keep them down until the operator
  overrides, by staying silent or by reporting a promise that was never made.
