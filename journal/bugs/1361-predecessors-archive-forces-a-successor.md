# 1361. `recover` took the predecessor's archive for the successor's

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It reported lost blocks that never were, and demanded another successor.
- **Cause:** Archives counted by their files' names.
- **Fix:** A run of files is left out if its first block names another genesis, or lies before the succession.
- **Cost:** None.
- **Test:** `TestAPredecessorsArchiveIsLeftOut`
- **Limit:** An unrelated network's archive without block 1 names no genesis. It counts as a sign of lost blocks until
  `--without` leaves it out.
