# 1603. The schedule `changes` is judged more loosely than the guarantees say

- **State:** partly fixed
- **Found by:** an independent review of the tests
- **Kind:** weak test
- **Known issue:** The schedule `changes` is judged loosely.
- **No test:** It is a weakness of a schedule that `make test` does not play.
- **How it showed:** Its 500 ms do not bind the checker's own clients. Its rule for G30 left out early spends and the
  bench's refusals. Any miss within 2 s of the outage passed.
- **Cause:** The rules were widened after failing runs.
- **Fix:** The outage excuses no miss now, and an early spend may get only `unavailable`. A request that names
  `maxBlocksAhead` may get it only if its last block had closed before the answer. The bench's refusals count too. The
  500 ms bind the checker's clients as well.
- **Still open:** Those clients send nothing while one request waits, so their gaps are excused while a gateway is paused,
  or a chain has a fault or restarts. The bench reports only sums, so while a chain restarts, `unavailable` passes for as many
  of its requests as accept only the next block. The schedule was played so at 400 requests a second, and not at full load.
- **Cost:** none
- **Test:** `failingChanges` in `e2e/check/changes_test.go` has a case for each rule.
- **What remains:** The fault schedule `changes` does not enforce G18 and G30 for every client.
