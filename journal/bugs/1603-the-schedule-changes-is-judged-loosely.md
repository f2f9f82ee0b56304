# 1603. The schedule `changes` is judged more loosely than the guarantees say

- **State:** partly fixed
- **Found by:** an independent review of the tests
- **How it showed:** Its 500 ms do not bind the checker's own clients. Its rule for G30 left out early spends and the
  bench's refusals. Any miss within 2 s of the outage passed.
- **Cause:** The rules were widened after failing runs.
- **Fix:** The outage excuses no miss now, and an early spend may get only `unavailable`. The schedule was played so at
  400 requests a second, and not at full load. The 500 ms still bind only the bench, because the checker's clients send
  nothing while one request waits. The bench's refusals are still left out.
- **Cost:** none
- **Test:** `failingChanges` in `e2e/check/changes_test.go` has the miss at the outage.
- **Known issue:** The fault schedule `changes` does not enforce G18 and G30 for every client.
