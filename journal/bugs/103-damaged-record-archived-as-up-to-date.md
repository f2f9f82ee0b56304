# 103. On a damaged record, `archive` says "up to date" and `replay` judges only a part

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After one bit had flipped in an old block, both commands exited 0.
- **Cause:** A log that is opened to be read ended silently at its first bad record. `archive` accepted any record that
  ended before the archive.
- **Fix:** A first fix looked on the disk for signs that the record went on. But a disk that has lost its last blocks can
  equal, byte for byte, one that never had them. So both commands now fail unless the end comes from outside the disks:
  from a running member, from the anchors of all members, or from the caller's `--to`. A hole that no disk fills fails
  them too.
- **Cost:** On a backup, or a stopped network whose anchors are on other machines, both commands need `--to`.
- **Test:** `TestAReplayFailsOnARecordWhoseEndHasBeenWipedOut`,
  `TestArchiveAndReplayFailOnARecordThatTheyCanReadOnlyInPart` and
  `TestAnArchiveIsNotUpToDateWithADiskThatTheNetworkHasLeftBehind`.
