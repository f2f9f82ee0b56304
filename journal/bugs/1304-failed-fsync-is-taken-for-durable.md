# 1304. After a failed fsync, a restarted node took unwritten data for durable

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** A shared device failed writes for 4 s, and the nodes were restarted. After a later, orderly reboot, ten
  final blocks were holes on all three members.
- **Cause:** After a failed writeback Linux keeps the pages readable, marks them clean, and reports the error once.
  `disk.Open` read those records, and took an fsync that wrote nothing as proof.
- **Fix:** Every log writes the records again that it cannot prove durable: those beyond its index or, without an index, its
  last segment. A log without an index syncs a segment before it begins the next. Whole files were safe already: one whose
  fsync fails is removed, and the hard state is written again at each start. [The options](../failed-fsync.md).
- **Cost:** A sequencer's start writes up to 32 MiB for its Raft log, and up to 16 MiB for each log of its checkpoints. A
  write that crosses into a new segment takes a second fsync.
- **Test:** `TestWhatALogHasWhenItOpensIsDurableThoughAnEarlierSyncFailed`.
