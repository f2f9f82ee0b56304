# 4249. With a configuration from before a succession, the plan passes over the successor's backups without a word

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The result undid all of that successor.
- **Cause:** Only the anchors told of a successor, and the plan listed no directory that it left out.
- **Fix:** A backup's genesis tells too. The plan lists each directory of another network, and a backup inside another directory is found.
- **Cost:** None.
- **Test:** `TestAPlanNamesTheSuccessorWhoseBackupItLeavesOut`.
