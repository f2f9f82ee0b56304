# 438. `archive` leaves out a directory that ends before a gap, and exits 0

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** In a unit test, `archive` was given a record that ended before the members' oldest block, as one
  under `set-aside` does. It added none of its blocks and succeeded, with a warning only if the archive was new. It also
  succeeded on a lost history whose block numbers the archive had. An operator might then delete the only copy.
- **Cause:** A copy that ended before the archive's next block was taken to be in the archive.
- **Fix:** `archive` adds what it can, and then fails if such a copy starts before the archive, or if the archive has
  another block in the place of that copy's last.
- **Cost:** It reads one archive file for each such copy. A member's disk that starts before the archive, and ends
  before its last block, makes it fail until `--data` leaves that disk out.
- **Test:** `TestAnArchiveFailsIfItLeavesOutADirectorysBlocks`, which fails without the fix.
