# 1720. `recover` overlooked intact disks in deep directories

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A final payment was undone although the chain's disk lay in a copy of Docker's volumes.
- **Cause:** The search ended silently after five levels.
- **Fix:** It has no limit, and visits each directory once. The plan names each given directory that held nothing. Links
  below five levels are listed, and not followed.
- **Cost:** None.
- **Test:** `TestADiskIsFoundAtAnyDepthAndOnce`, `TestAPlanNamesTheDirectoriesThatGaveNothing`
