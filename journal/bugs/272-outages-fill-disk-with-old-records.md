# 272. Each long outage of a member or an oracle leaves a whole record on its disk

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** An oracle that was down until the members had pruned its next block filled its disk with
  `set-aside`, and stopped. That breaks G42.
- **Cause:** The fix of bug 231 kept every record that a node gave up, because nothing showed whether it was a lost
  history.
- **Fix:** A first fix dropped the old record if the members could confirm it by a fingerprint. Now the record never goes
  back under one genesis, so nothing is set aside. The node keeps its old blocks before a hole, and prunes them by its
  own limits like any others. See [holes.md](../holes.md).
- **Cost:** none
- **Test:** `TestANodeThatWasAwayKeepsItsOldBlocksUntilItPrunesThem`.
