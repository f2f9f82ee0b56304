# 1964. A missed leg read `open` again once its block was pruned

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In the look-up of a promise that was judged at its deadline, or after an override if the index had
  a gap.
- **Cause:** The gateway could not tell whether the index of pruned blocks covers the leg's block, so it believed only a
  block that was retained. And it had no word for a leg that its chain has forgotten.
- **Fix:** It asks the chain's new `keelhaul_isIndexedFrom`. Beyond the index's horizon, or before the end of a gap, the
  leg reads `pruned`. The horizon itself is bug 143.
- **Test:** `TestAMissedLegStaysMissedOnceItsBlockIsPruned`, which failed before each part of the fix.
  `TestALegIsNotCalledPrunedWhileItsIndexMayKnowIt` and `TestAChainSaysFromWhichBlockItsIndexIsWhole`.
- **Checked again:** A bundle's other leg that had missed, and then landed, read `missed` beyond the index. It reads
  `pruned` now: `TestABundlesOtherLegIsNotCalledMissedBeyondTheIndex`.
