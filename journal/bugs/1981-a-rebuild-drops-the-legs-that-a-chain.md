# 1981. A rebuild drops the legs that a chain has acknowledged

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a test, after an independent check had suspected it. A chain whose log of blocks was damaged
  kept its log of received legs, but did not read it. With the sequencers dead too, held receipts would break.
- **Cause:** The log of received legs, an earlier fix, was replayed only at a start that needed no rebuild.
- **Fix:** It is replayed after every rebuild too.
- **Cost:** A rebuild reads that log once.
- **Test:** `TestARebuildKeepsTheAcknowledgedLegsOfLaterBlocks`, which failed without the fix.
