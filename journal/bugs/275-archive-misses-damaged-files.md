# 275. `keelhaul archive` says "up to date" although an older file of the archive is cut short or missing

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With an older file truncated, or the first one deleted, the command exited 0 while the members
  still had those blocks.
- **Cause:** It read only the newest file, and looked only for gaps between files.
- **Fix:** It verifies every file whose blocks the members still hold, and fails if they hold block 1 and the archive
  does not. It does not read older files, to which it could add nothing: a run would take ever longer, and fall behind
  pruning. `replay` reports their damage. Bug 300 was a case that this missed.
- **Cost:** Each run reads up to about `retain_mib` of the archive.
- **Test:** `TestAnArchiveIsNotUpToDateIfItHasLostBlocksThatTheMembersStillHold`, which fails without the fix. There is
  no tester's script.
