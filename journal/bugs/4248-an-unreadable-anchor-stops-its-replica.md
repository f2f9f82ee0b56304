# 4248. One unreadable sector of an anchor stops a replica at every start

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A sequencer or member ended with "input/output error" at each start, also on an empty data directory. A flipped bit in the same place only made it suspect.
- **Cause:** Any error of reading an anchor stopped the start.
- **Fix:** An unreadable page counts as a damaged one. A log's anchor goes on from its other slot. With neither, it is lost, and gets a new file, so that an old slot cannot come back.
- **Cost:** none
- **Test:** `TestAnUnreadableSectorOfAnAnchorCostsNoMoreThanItsSlot`
