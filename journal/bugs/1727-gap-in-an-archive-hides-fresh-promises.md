# 1727. An archive with a gap made look-ups of fresh promises `unavailable`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** That lasted for as long as the other oracle was down.
- **Cause:** The oracle refused every hash that it did not find after the gap, so the sequencers were never asked.
- **Fix:** A gap that no member can fill counts as pruning. The gateway asks the sequencers before it looks for an oracle
  with more.
- **Test:** `TestAGapThatStaysCountsAsPruned`
