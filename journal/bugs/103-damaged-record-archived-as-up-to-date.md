# 103. On a damaged record, `archive` says "up to date" and `replay` judges only a part

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** After one bit had flipped in an old block, both commands exited 0.
- **Cause:** A log that is opened to be read ended silently at its first bad record. `archive` accepted any record that
  ended before the archive.
- **Fix:** Such a log now reports signs that it went on: later files, a record that was begun, or a valid record beyond
  the bad one. The member's checkpoint is a further witness, and so is the file `record.end`, in which a member that
  stops names its last block. Both commands use another member's intact copy if they have one, and otherwise fail.
  `archive` also fails if the records end before the archive. Two cases are left. After a crash, `record.end` is old:
  written for every block, it would run ahead of the blocks in each copy of a running member's directory, and make a
  sound backup fail. And a directory that has lost its last writes in every file is, byte for byte, that of a member
  which stopped earlier, so no program that reads only this directory can refuse the one and accept the other.
- **Cost:** If every given member has a last block that a crash tore, the commands fail until one has been restarted.
  Bug 274 was a gap in this fix.
- **Test:** `TestArchiveAndReplayFailOnARecordThatTheyCanReadOnlyInPart`,
  `TestAnArchiveIsNotUpToDateWithARecordThatEndsBeforeIt` and `TestArchiveAndReplayFailOnALogThatHasLostItsEnd`, which
  fail without the fix. The tester's script now passes. `TestAReplayFailsOnARecordWhoseEndHasBeenWipedOut` is expected
  to fail.
- **Known issue:** If a member's disk is old, or lost its last blocks without a trace after the member had crashed,
  `keelhaul replay` and `archive` take the rest for the whole record. Give them the directories of several members, and
  check the last block that they report.
