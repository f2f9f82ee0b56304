# 1313. A second recovery ignored the copies of inherited blocks

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The chains went back to block 0 although the predecessor's backup was given.
- **Cause:** Every directory of another genesis was left out.
- **Fix:** A predecessor's disks and copies count, up to the heads that the genesis names.
- **Cost:** None.
- **Test:** `TestAPredecessorsDisksGiveTheInheritedBlocksAndNoOthers`
