# 1761. `recover` could take the open legs of the twin that had fewer

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Legs that a surviving disk had were left out.
- **Cause:** Disks were compared by their log records, and by the number of their last block.
- **Fix:** They are compared by their positions, and must have that very block.
- **Cost:** None.
- **Test:** `TestAnEVMChainsOpenLegsComeFromTheDiskThatHasTheMost`
