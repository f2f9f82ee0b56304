# 1509. A chain's disk has no copy in the first moments of an upgrade from 818bb0a

- **State:** limit
- **Found by:** a review of the journal
- **How it showed:** Until `keelhaul status` is green, a lost disk of a chain cannot be rebuilt.
- **Cause:** That version made no copies, so the members must first fetch them.
- **Fix:** None is possible in a later program, which cannot copy a disk before it runs. The changelog says to copy the
  disks first.
- **Cost:** none
- **Test:** `TestADiskOfVersion1IsUploadedOnce`
- **Checked again:** The limit holds. The disk can fail before any program has read it, and then its data is nowhere.
