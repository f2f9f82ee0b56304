# 30. The limits on restarts and on resuming after a stall are missed

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** On separate machines at full load, a sequencer took 4.2 to 4.4 s on its own disk and 7.7 s on an
  empty one. Service took 3.8 s to return after a power cut, and 1.4 s after a stall.
- **Cause:** After a stall, a late entry needs a second commit, on disks that may still be slow. The times of the
  restarts were not investigated.
- **Fix:** Not attempted. The figures came from separate machines, and were not measured again.
- **Cost:** none
- **Test:** `TestReceiptsResumeLateIfTheDisksAreSlowAfterAStall` is expected to fail. No test shows the restarts.
- **Known issue:** Under full load or on slow disks, a restart can take a second or two longer than its limit, and
  receipts can resume more than 1 s after a stall.
