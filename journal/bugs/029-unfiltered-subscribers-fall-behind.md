# 29. Unfiltered subscribers can fall behind for good at full load

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** At 40,000 requests a second, one reader of a gateway only just kept up, and two did not.
- **Cause:** Every reader fetched its own copy of each page, and all shared two permits. And a reader asks for a page
  only when it has the one before.
- **Fix:** Readers at the same place share a fetch, and the last 128 full pages are kept for those that trail, so all
  readers of one topic that keep up cost one fetch a page. The second cause stays: a page holds about 290 events, so a
  fetch must take under 7 ms. Fetching ahead needs cursors that are known in advance, and was not attempted. Nothing was
  measured at full load.
- **Cost:** Up to 20 MB in a gateway.
- **Test:** `TestAReaderThatTrailsAnotherCostsNoFetch`, which fails without the fix.
  `TestAReaderKeepsUpWithFullLoadThroughADistantOracle` is expected to fail.
- **Known issue:** At full load, a subscriber without a filter falls behind if its gateway needs over about 7 ms for
  each page, as with a distant or busy oracle. In the end it gets `pruned`.
