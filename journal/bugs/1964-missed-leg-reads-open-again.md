# 1964. A missed leg read `open` again once its block was pruned

- **State:** partly fixed
- **Found by:** an independent check
- **How it showed:** In the look-up of a promise that was judged at its deadline, or after an override if the index had
  a gap.
- **Cause:** The gateway could not tell whether the index of pruned blocks covers the leg's block, so it believed only a
  block that was retained.
- **Fix:** It asks the chain's new `keelhaul_isIndexedFrom`. Beyond the index's horizon, or before the end of a gap, the
  chain cannot know. The look-up has no word for that, and still says `open`, on which nobody pays twice.
- **Test:** `TestAMissedLegStaysMissedOnceItsBlockIsPruned`, which failed before the fix. It also shows what remains.
  `TestAChainSaysFromWhichBlockItsIndexIsWhole`.
