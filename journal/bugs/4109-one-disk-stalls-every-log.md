# 4109. Above the full load, one shared disk stalls every log

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** With all nodes on one disk, 60,000 requests a second over many chains wrote 570 MB/s, and the disk then stalled every log for 6.4 s (G17).
- **No test:** It needs that load, and a disk whose sustained rate it exceeds.
- **Found by:** an independent check
- **How it showed:** The audit failed on that gap. No promise broke.
- **Cause:** A transaction is written ten times, three of them to the anchors. The number of chains [makes no difference](../fewer-bytes.md#the-problem).
- **Fix:** None. Turns at checkpoints have saved under 2% of the bytes. An anchor that follows the log would save a fifth of the bytes,
  but those are rewrites, and [the disk stalls without any anchor too](../spells.md#the-anchor-judged-again).
