# 144. `keelhaul archive` says "up to date" if the directory holds an earlier network's archive

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A new network archived into the old directory. The command exited 0 and saved nothing.
- **Cause:** No hash was compared unless the record was longer than the archive. Only the newest file was looked at.
- **Fix:** The command fails if the record ends before the archive, and otherwise compares the hashes where they meet.
  It also fails if a file is missing between two others. Bug 275 is about damage to the older files.
- **Cost:** none
- **Test:** `TestAnotherNetworksArchiveIsNeverUpToDate` and `TestAnArchiveThatLacksAFileIsNotUpToDate`, which fail
  without the fix. The tester's script now passes.
