# 103. On a damaged record, `archive` says "up to date" and `replay` judges only a part

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** After one bit had flipped in an old block, both commands exited 0.
- **Cause:** A log that is opened to be read ended silently at its first bad record. `archive` accepted any record that
  ended before the archive.
- **Fix:** Such a log now reports signs that it went on: later files, a record that was begun, or a valid record beyond
  the bad one. The member's checkpoint is a further witness. Both commands use another member's intact copy if they have
  one, and otherwise fail. `archive` also fails if the records end before the archive. Damage that wipes out every trace
  of the blocks after the checkpoint cannot be told from the log's end.
- **Cost:** If every given member has a last block that a crash tore, the commands fail until one has been restarted.
- **Test:** `TestArchiveAndReplayFailOnARecordThatTheyCanReadOnlyInPart` and
  `TestAnArchiveIsNotUpToDateWithARecordThatEndsBeforeIt`, which fail without the fix. The tester's script now passes.
  `TestAReplayFailsOnARecordWhoseEndHasBeenWipedOut` is expected to fail.
- **Known issue:** If a member's disk has lost its last blocks without a trace, `keelhaul replay` and `archive` take the
  rest for the whole record. Give them the directories of several members, and check the last block that they report.
