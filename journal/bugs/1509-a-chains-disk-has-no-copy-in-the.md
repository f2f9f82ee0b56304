# 1509. A chain's disk has no copy in the first moments of an upgrade from 818bb0a

- **State:** limit
- **Found by:** a review of the journal
- **How it showed:** Until `keelhaul status` was green, a lost disk of a chain could not be rebuilt.
- **Cause:** That version made no copies, so the members must first fetch them. Only the changelog asked for a copy.
- **Fix:** A chain migrates such a disk only if a link in it leads to the same files on another file system, which
  `keelhaul recover` can read. A chain on the host of all members needs none, since their copies would be no safer.
- **Cost:** The first start reads the disk and its copy once.
- **Test:** `TestADiskOfVersion1IsMigratedOnlyWithACopyOnAnotherDisk`
- **Limit:** No program can act before it runs. So a disk that fails between the old version's stop and the operator's copy is still lost.
