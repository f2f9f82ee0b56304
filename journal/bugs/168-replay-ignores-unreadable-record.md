# 168. `replay --archive` prints old totals if `--data` names no record

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With a mistyped `--data`, the replay ended with the archive, and exited 0 with no warning.
- **Cause:** A directory without a record was taken for a new member's. Other errors of opening were dropped too, until
  the fix of bug 103.
- **Fix:** Every directory that `--data` names must hold a record, in `replay` and in `archive`.
- **Cost:** none
- **Test:** `TestReplayRefusesADataDirectoryWithoutARecord`, which fails without the fix. The tester's script now
  passes.
