# 1389. A successor kept its chains closed for the length of a lost gap

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** All nodes were ready, and every chain answered `chain_lagging` for hours.
- **Cause:** The gaps came from the surviving record alone.
- **Fix:** The plan adopts the gaps that the surviving blocks' headers show.
- **Cost:** None.
- **Test:** `TestASuccessorTakesOverAGapThatOnlyTheChainKnows`
