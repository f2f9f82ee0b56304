# 4736. A successor forgets a pause that was not noted in its directory

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** `admin pause` exited with 0 if it could not write `notes.json`, and advised a backup, which held no pauses. An order from another copy of the directory was noted only there.
- **Cause:** A recovery read the notes of one directory.
- **Fix:** A backup has the pauses. A recovery takes the latest note of each chain from all backups and configurations among its sources. The pause still takes effect without its note, but the command fails.
- **Cost:** None.
- **Test:** `TestASuccessorKeepsAPauseThatOnlyABackupOrAnotherDirectoryKnows` and `TestTheNotesHaveEveryPauseThatMayBeInForceAndNoOther` fail without the fix.
