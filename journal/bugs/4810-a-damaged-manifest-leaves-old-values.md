# 4810. A damaged manifest leaves old values in an engine, and a seal makes one final

- **State:** fixed
- **Found by:** a lead of [4510](4510-a-missing-trie-node-was-not-damage.md)
- **How it showed:** On real processes, a price was set to 1 and then to 2. One bit of Pebble's MANIFEST was flipped, in the record of the flush that held the 2. The input tables of the next
  compaction were put back, as if that had not ended. `eth_call` then said 1, a block was sealed with a log of that, and `status` named no problem.
- **Cause:** Pebble takes a bad record for the file's end, deletes the later tables, and replays the logs that it finds. So the newest writes stand on a hole. Once a compaction has deleted its
  inputs, Pebble refuses to open, which is why the first try showed nothing.
  An independent check then showed it with no other change to the files, on a database of over 64 MB, and also with an emptied or deleted log.
- **Fix:** Before Pebble opens a database, the engine checks that each log continues the one before, and that the first is the one that the manifest names, or begins exactly where a record of
  that ends. A bad record is damage unless the manifest's first log is still there, as it is after a torn write. `leave` checks the same.
- **Wrong at first:** The logs were compared with the manifest's last record. A compaction's record is later than the tables, and so hid the loss of any log before it.
  A lost manifest ended each start, where it had led to a rebuild. And without the marker that names the manifest, Pebble begins a new database from the logs, which is damage too.
- **Weighed:** A seal could check each value that it only reads against the tries. That slows every block, and leaves `eth_call` wrong.
- **Cost:** A start reads the logs twice. A record that a power cut tears between a start and the first flush costs a rebuild. The loss of the first log passes if a record was written exactly between
  its last write and the next log's first, or if the manifest has no flush since a start that had nothing to replay, and its first compaction ended after that log.
- **Test:** `TestNoDamageToTheManifestLeavesAHoleUnnoticed`, `TestNoLostLogLeavesAHoleUnnoticed`, `TestAnEngineThatHasLostItsListOfTablesSetsThoseAside`,
  `TestNoPowerCutOrRestartIsTakenForAHole`
