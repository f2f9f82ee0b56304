# 1603. The schedule `changes` is judged more loosely than the guarantees say

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** Its 500 ms do not bind the checker's own clients. Its rule for G30 left out early spends and the
  bench's refusals. Any miss within 2 s of the outage passed.
- **Cause:** The rules were widened after failing runs.
- **Fix:** The outage excuses no miss now, and an early spend may get only `unavailable`. A request that names
  `maxBlocksAhead` may get it only if its last block had closed before the answer. The bench's refusals count too. The
  500 ms bind the checker's clients as well.
  A steady sender for each chain and gateway goes on while the others are held, so no fault excuses a gap. The bench counts the requests whose only
  block had closed before their `unavailable`, and only those pass, while a chain restarts. The block may be that of any leg, as G30 says.
- **Cost:** none
- **Test:** `failingChanges` in `e2e/check/changes_test.go` has a case for each rule.
