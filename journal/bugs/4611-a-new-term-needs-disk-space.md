# 4611. The first checkpoint of a new term stops a replica whose disk is full

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a test, the checkpoint failed with "no space left on device", although it needed no new file itself. A restart begins a new term, so the
  replica would stop again.
- **Cause:** The list of the terms' first entries was written first, and any failure of that counted as one of the disk.
- **Fix:** Without space, the list waits for the next checkpoint. If the log is pruned meanwhile, it names a later entry of the term, which is still true.
- **Cost:** None.
- **Test:** `TestANewTermOnAFullDiskStopsNoCheckpoint`
