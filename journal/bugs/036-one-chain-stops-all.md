# 36. One chain can stop all promising by reporting a promise that the sequencers lack

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it, against G26.
- **Cause:** Any chain's report, at any time, stopped the leader.
- **Fix:** While most sequencers are trusted they hold every promise, so such a report now closes only that chain. A
  chain that had halted about 25 s before they restart is not waited for either (bug 24). The rest cannot be fixed while
  bug 69 stays fixed. Take a chain that was open when most sequencers went down. In one history it is hostile, and
  reports one promise too many, or stays silent. In another it is honest, the sequencers' disks are older copies, and it
  is the only witness of a lost promise, or is down. The sequencers hold the same bytes and get the same messages in
  both. If they go on with the next number, they sign it twice in the second history. If they skip numbers by
  themselves, they give up a promise that a newer disk may hold, which only the operator may decide (bug 71). Signed
  legs would expose the false report, but not the silence. This fix caused bug 194, and had a part in bug 195.
- **Cost:** none
- **Test:** `TestAChainThatReportsAnUnknownPromiseStopsOnlyItself`, which fails without the fix.
  `TestAChainsFalseReportDoesNotKeepRestartedSequencersDown` is expected to fail.
- **Known issue:** After most sequencers have restarted, a faulty or hostile chain can keep them down until the operator
  overrides, by staying silent or by reporting a promise that was never made.
