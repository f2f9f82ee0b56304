# 103. On a damaged record, `archive` says "up to date" and `replay` judges only a part

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** After one bit had flipped in an old block, both commands exited 0.
- **Cause:** A log that is opened to be read ended silently at its first bad record. `archive` accepted any record that
  ended before the archive.
- **Fix:** Such a log now reports signs that it went on: later files, a record that was begun, or a valid record beyond
  the bad one. The member's checkpoint is a further witness, and so is the file `record.end`, in which a member that
  stops names its last block. Both commands use another member's intact copy if they have one, and otherwise fail.
  `archive` also fails if the records end before the archive. Both commands also ask the members and oracles that run
  how far the record goes. If the disks end over 8 blocks earlier, `archive` fails, and `replay` says so. Both name the
  last block that they found. What is left cannot be fixed: an old disk while no node answers, or one that lacks at most
  those 8 blocks, which a sound member may lack too. Take a member that crashed after block 19, and one that crashed
  after block 20 and whose disk lost that block's writes in every file. The two directories are the same, byte for byte,
  and nobody else can be asked. A program that refuses the second refuses the first, and so every backup. To write
  `record.end` for each block would not help, since that write can be lost with the others.
- **Cost:** If every given member has a last block that a crash tore, the commands fail until one has been restarted.
  Bug 274 was a gap in this fix. `archive` fails on an old backup of a network that is running, after it has added the
  backup's blocks.
- **Test:** `TestArchiveAndReplayFailOnARecordThatTheyCanReadOnlyInPart`,
  `TestAnArchiveIsNotUpToDateWithARecordThatEndsBeforeIt` and `TestArchiveAndReplayFailOnALogThatHasLostItsEnd`, which
  fail without the fix. So does `TestAnArchiveIsNotUpToDateWithADiskThatTheNetworkHasLeftBehind`. The tester's script
  now passes. `TestAReplayFailsOnARecordWhoseEndHasBeenWipedOut` is expected to fail.
- **Known issue:** If a member's disk is old, or lost its last blocks without a trace after the member had crashed, and
  no member or oracle is running, `keelhaul replay` and `archive` take the rest for the whole record. Give them the
  directories of several members, and check the last block that they report.
