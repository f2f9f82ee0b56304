# A replica's write: fresh blocks, and the anchor's bytes

**Found:** a write costs trips to the device, and our own writers fill most of its time. **Decided:** a busy log fills its next file ahead.

## The trace

We traced the block layer and every fsync for 8 s of steady.json, on a 32-core virtual machine with one disk, and ext4 without a journal.
The device serves one request at a time, and a flush is its cheapest.

| request | a second | MB/s | p50; p99, ms |
| --- | --- | --- | --- |
| a small write, nearly always of a sequencer's log or anchor | 7,890 | 208 | 0.09; 0.69 |
| a flush | 5,900 | | 0.03; 0.42 |
| an inode | 3,185 | 13 | 0.05; 0.55 |
| a background piece of 256 KiB | 660 | 175 | 0.36; 1.23 |
| a scrubber's read | 124 | 9 | 0.13; 0.74 |

- The anchors wrote 100 MB/s, and the logs 96. They made 7,460 of the 7,800 fsyncs a second.
- A background piece was under way as 66% of the slowest 1% of the log's fsyncs began, and as 25% of all did. Reads and discards met no more
  of the slow ones than of the others.
- 42% of the log's fsyncs also wrote an inode, which is a third trip. They took 0.36 / 1.64 ms, and the others 0.22 / 1.14. A fresh block
  always needs that. Without a journal, so does each new modification time, which no program can turn off.
- During the very slowest fsyncs, of 4 to 6 ms, no request was slow. Their threads were waiting for a core.

So our own writes do make the ordinary tail. The trace cannot tell what made the fsyncs of [one run](runs/cost-of-the-new-path.md) three times slower.

## Fresh blocks

A model of three replicas, beside 195 MB/s of background pieces, took turns between variants every 0.2 s. The table has a write's median, in ms.

| machine | log alone: written; fresh | with a carrying anchor: written; fresh | with an anchor in series: written; fresh |
| --- | --- | --- | --- |
| shared, on two cores | 0.13; 0.31 | 0.26 | 0.25 |
| shared, with a load of 160 | 0.20 | 0.36; 0.91 | 0.57; 0.87 |
| its own, on a host that withheld up to 22 cores | 0.36 | 0.53; 0.81 | 0.76; 1.38 |

A log has fresh blocks until it is first pruned. That is the ramp and the first 10 s of a run, and the target holds for every 10 s. It recurs whenever a log
grows for a follower, and on a replaced disk. [Twice](log-has-the-disk.md) we had decided against writing zeros ahead, for their bytes. Now a log that has
taken 8 MiB fills one file ahead, at twice its own pace, unless it has one to recycle. That writes `log_mib` once more in a disk's life.
