# 1603. The schedule `changes` is judged more loosely than the guarantees say

- **State:** open
- **Found by:** an independent review of the tests
- **How it showed:** Its 500 ms do not bind the checker's own clients. Its rule for G30 leaves out early spends and the
  bench's refusals. Any miss within 2 s of the outage passes.
- **Cause:** The rules were widened after failing runs.
- **Fix:** None. Stricter rules need runs of the schedule at full load, which were not made.
- **Known issue:** The fault schedule `changes` does not enforce G18, G22 and G30 for every client.
