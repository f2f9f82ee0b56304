# 1824. A dead member counted as having space

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With one member dead, promises went on while the disk of a second filled. It stopped, and 414 promises
  had no verdict.
- **Cause:** A member's last report counted for ever, and no report counted as space.
- **Fix:** A member counts as having space only while its copy is within about 3 s, or one block, of the newest.
- **Cost:** While one disk of three is nearly full, the restart or lag of another member closes the chains.
- **Test:** `TestADeadMemberHasNoSpaceToOffer`
