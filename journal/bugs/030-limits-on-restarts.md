# 30. The limits on restarts and on resuming after a stall are missed

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** On separate machines at full load, a sequencer took 4.2 to 4.4 s on its own disk and 7.7 s on an
  empty one. Service took 3.8 s to return after a power cut, and 1.4 s after a stall.
- **Cause:** After a stall, a late entry needs a second commit, on disks that may still be slow. The times of the
  restarts were not investigated.
- **Fix:** A leader no longer hands over because its disk's stall ends a moment after the others' (bug 22), which saves
  an election after a stall. The second commit cannot be avoided: a late entry's blocks are gone, and its new ones must
  be durable before they are signed (G5). So with writes of over 1 s no fix exists, and with 0.6 s, as in the test, the
  leader would have to place entries anew during the stall, without knowing when it ends. We did not build that. The
  restarts were not attempted. In [the fault schedules](../runs/schedules-after-the-fixes.md), on a busy host, service
  returned 5.7 and 5.8 s after an outage.
- **Cost:** none
- **Test:** `TestReceiptsResumeLateIfTheDisksAreSlowAfterAStall` is expected to fail. No test shows the restarts.
- **Known issue:** Under full load or on slow disks, a restart can take about 3 s longer than its limit, and
  receipts can resume more than 1 s after a stall.
