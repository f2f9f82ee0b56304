# 29. Unfiltered subscribers can fall behind for good at full load

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** missed answer
- **Known issue:** At full load, a subscriber to the whole record falls behind if its gateway's round trip to the
  oracles is over 40 ms, or they are short of cores. In the end it gets `pruned`. The topic `sequenced` needs no oracle
  (G40).
- **How it showed:** At 40,000 requests a second, one reader of a gateway only just kept up, and two did not.
- **Cause:** Every reader fetched its own copy of each page, and all shared two permits. And a reader asks for a page
  only when it has the one before.
- **Fix:** Readers at the same place share a fetch, and the last 128 full pages are kept for those that trail, so all
  readers of one topic that keep up cost one fetch a page. And a fetch that continues a run of full pages now gets up to
  16 at once, with `keelhaul_getFullPages`. We measured a subscriber that caught up with 60,000 promises, on a network
  that shared three cores, with a delay between the gateway and the oracles:
  - With no delay, it got 53,000 promises a second before, and 55,000 now.
  - With a round trip of 10 ms, it got 20,000 before, and 69,000 now.
  - With 50 ms, it got 5,000 before, and 37,000 now. Verdicts are smaller, and came at 61,000. Larger fetches would
    reach further, but each holds one of a gateway's two permits, for which all other readers wait. Nothing was measured
    under full load.
  - The topic [`sequenced`](../sequenced.md) gives every promise with no oracle and no round trips. The topics of the
    record are still fetched page by page.
- **Cost:** Up to 20 MB in a gateway. Oracles have a new method, whose answer takes up to 2 MB.
- **Test:** `TestAReaderThatTrailsAnotherCostsNoFetch` and `TestAReaderKeepsUpWithFullLoadThroughADistantOracle`, which
  fail without the fix, and `TestFullPagesAreThoseThatComeOneByOne`.
  `TestAReaderKeepsUpWithFullLoadThroughAnOracleOnAnotherContinent` is expected to fail.
- **What remains:** At full load, a subscriber to the whole record falls behind if its gateway's round trip to the
  oracles is over about 40 ms, or they are short of cores. In the end it gets `pruned`.
