# 4248. One unreadable sector of an anchor stops a replica at every start

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A sequencer or member ended with "input/output error" at each start, also on an empty data directory. A flipped bit in the same place only made it suspect.
- **Cause:** Any error of reading an anchor stopped the start.
- **Fix:** An unreadable page counts as a damaged one. A log's anchor goes on from its other slot. With neither, the start fails and says what to do (bug 4330).
- **Cost:** none
- **Test:** `TestAnUnreadableSectorOfAnAnchorCostsNoMoreThanItsSlot`
