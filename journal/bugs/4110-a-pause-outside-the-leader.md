# 4110. At full load, receipts pause for 216 ms with no fault

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** At 40,000 requests a second on a quiet host, receipts once paused for 216 ms, and in other runs for half a second. Each such pause that was traced was a stall of the disk (G41).
- **No test:** It needs a disk that stalls by itself, as a virtual one does in some runs at full load.
- **Found by:** an independent check
- **How it showed:** The p99.9 of the stage `forward` was 163 ms, and that of `replication` only 10.
- **Cause:** Most likely a stall of the disk. One of 216 ms, injected, gave 183 and 10.4 for those stages: `replication` counts entries, and a stall
  holds only a few. In later runs, [the trace](../spells.md#what-the-spells-were) found single writes of 190 to 770 ms in all nodes at once.
- **Fix:** None, since nothing is signed before an fsync. Each process now logs the cause of such a pause. The nodes' own bytes may provoke the stall.
