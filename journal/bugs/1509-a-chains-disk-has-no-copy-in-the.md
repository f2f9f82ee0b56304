# 1509. A chain's disk has no copy in the first moments of an upgrade from 818bb0a

- **State:** open
- **Found by:** a review of the journal
- **Kind:** loss
- **Known issue:** In an upgrade from 818bb0a, a chain's disk has no copy until `status` is green (G23).
- **No test:** None is written yet.
- **Why it is no limit:** The proof leaves one fix: the migration could demand a copy.
- **How it showed:** Until `keelhaul status` is green, a lost disk of a chain cannot be rebuilt.
- **Cause:** That version made no copies, so the members must first fetch them.
- **Fix:** None is possible in a later program, which cannot copy a disk before it runs. The changelog says to copy the
  disks first.
- **Cost:** none
- **Test:** `TestADiskOfVersion1IsUploadedOnce`
- **Checked again:** The limit holds. The disk can fail before any program has read it, and then its data is nowhere.
