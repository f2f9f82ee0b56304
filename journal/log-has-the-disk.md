# The sequencers' log has priority on the disk

Background writers now back off when the disk is slow, so that the fsync of the sequencers' log goes first. Settlement
writes its data once instead of twice, and log files grow on demand. We again decided against `O_DIRECT` and against
writing files beforehand. These decisions still hold.

## The problem

A receipt waits for only one thing on the disk, which is the fsync of the sequencers' log. But all nodes together wrote
4,950 bytes for each receipt, and only 2,050 of those bytes were that log's entries. When a shared disk
[slowed down](soak.md), the other writers kept their rate, and receipts were delayed. In addition, an idle network held
897 MB of disk.

| bytes for each receipt, steady.json | sequencers | settlement | chains | oracles | all |
| --- | --- | --- | --- | --- | --- |
| before, at about 850 fsyncs a second | 2,800 | 990 | 840 | 323 | 4,950 |
| with the changes below, at 1,070 | 2,768 | 497 | 843 | 322 | 4,430 |
| and with a third as many checkpoints of chains, at 1,380 | 2,805 | 494 | 730 | 322 | **4,351** |

Each row is one run. The aim was 4,400 bytes. Every further 1,000 fsyncs a second add about 150 bytes for each receipt.

## The cost of an fsync

Three writers of 27 MB/s each ran at once for 1.5 s, on ext4 without a journal, on a virtual disk. The column of
operations counts flushes too. The column of bytes is what the device received, divided by the payload. *Fresh* blocks
had been allocated but never written.

| | blocks | syncs a second | p50; p99, µs | CPU, µs | operations | bytes |
| --- | --- | --- | --- | --- | --- | --- |
| write and `fdatasync` | fresh | 1,000 | 458; 758 | 258 | 2.8 | 1.27 |
| | | 2,000 | 424; 662 | 189 | 3.0 | 1.60 |
| | written | 1,000 | 309; 603 | 204 | 2.2 | 1.18 |
| | | 2,000 | 268; 472 | 152 | 2.1 | 1.33 |
| `O_DIRECT` and `O_DSYNC`, 4 KiB | fresh | 1,000 | 395; 677 | 214 | 3.0 | 1.30 |
| | | 2,000 | 350; 575 | 166 | 2.8 | 1.53 |
| | written | 1,000 | 286; 533 | 183 | 2.2 | 1.18 |
| | | 2,000 | 195; 354 | 117 | 2.1 | 1.33 |
| `O_DIRECT` and `O_DSYNC`, 512 bytes | fresh | 1,000 | 380; 795 | 207 | 2.7 | 1.19 |
| | | 2,000 | 368; 648 | 165 | 3.0 | 1.47 |
| | written | 1,000 | 304; 586 | 188 | 2.2 | 1.05 |
| | | 2,000 | 231; 425 | 123 | 2.1 | 1.07 |

The minimum on this device is two operations, a write and a flush. The tenth of an operation above that is probably the
inode, which holds the file's modification time.

**We again decided against `O_DIRECT`.** For each sync it saves 5 to 70 µs of latency and 15 to 35 µs of CPU. But it
keeps the log out of the page cache. A restart reads the whole log, which is over 400 MB, and a returning follower is
served from the log too. By our calculation, reading from a 300 MB/s disk would add 1.4 s to one restart and 4 s to
three simultaneous restarts, against a target of 3 s. We did not build it to measure that. `O_DIRECT` would also need a
second code path for file systems that refuse it.

**We got half of its saving in bytes without it.** Each sync wrote the last page of the previous sync again, which is
4 KiB a sync on average. Now the first log record after a sync starts on a new page, unless it fits in the last page.
That wastes 2 KiB on average, and no more pages are written than the log record needs. This is version 3 of the log's
format. The cost is gaps in the files, which take about a tenth of the space under load, and at worst as much as the
entries.

**We also decided against filling files with zeros, so a log writes to fresh blocks until it first reuses a file.**
Blocks that were written before save 150 µs and one operation for each sync. A log has such blocks once it
[reuses its files](reuse.md). At full load that happens after 15 s, and this first phase occurs only once in the life of
a disk. Under load, the median fsync took 0.45 ms in a run of 24 s, and 0.33 to 0.35 ms in runs of 66 s. Filling files
ahead would write every byte of the first phase twice. That is 82 MB/s more on top of 175 MB/s, and up to 500 bytes for
each receipt of a one-minute run. Files cannot be reused earlier without keeping less log for followers. Segments are
now 32 MiB instead of 64 MiB, which brings the first reuse forward by about a second.

**An idle network** held so much disk because it allocated whole segments at once. A file now grows by as much as its
log has written since the log was opened. After 12 s, an idle network holds **2 MB**.

## Yielding

Background logs used to start the writeback of a piece of 256 KiB every 2 ms, and never waited for a piece to finish.
Now every background writer waits for its piece. If a piece takes over 4 ms, the writer doubles its delay between
pieces, and each quick piece takes a quarter off that delay. This backoff adds at most 2.5 s to a file or to a round of
writeback, and a sync waits for at most three rounds.

A test with a real competing writer showed nothing, because the disk took 1.7 GB/s that day. Beside a neighbour that
wrote 190 MB/s, the p99 of an entry was 1.8 ms before the change and 1.7 ms after it. So `BenchmarkSharedDevice` runs
the real `disk.Log` on **a model of a device**, which is one queue with a given bandwidth. Three logs write 81 MB/s, and
twelve other writers write 72 MB/s. For 8 s, the device's bandwidth falls from 300 MB/s to the value in the first
column. The model's own sleeps add about 1.5 ms.

| device, MB/s | an entry waits, p50; p99, before | after | the longest wait of a block, before | after |
| --- | --- | --- | --- | --- |
| 300 | 1.8; 4.5 ms | 1.8; 4.5 ms | 0.2 s | 0.4 s |
| 180 | 7.1; 20 ms | 3.0; 7.4 ms | 0.2 s | 0.7 s |
| **150** | **327; 772 ms** | **4.2; 13 ms** | 0.5 s | 3.7 s |
| 130 | 1,291; 3,033 ms | 28; 45 ms | 1.2 s | 4.7 s |

    go test ./internal/platform/disk -run XXX -bench SharedDevice -benchtime 1x

At 150 MB/s, a maximum sync delay of 1.5 s gave a p50 of 14 ms and a p99 of 38 ms. With a maximum of 2.5 s, taking an
eighth off the delay after each quick piece gave 3.9 and 23 ms, and taking a quarter off gave 4.2 and 16 ms.

- **Yielding bridges a short dip and no more.** The postponed data must still be written, so at 130 MB/s receipts are
  delayed after some seconds.
- **Finality comes later on a slow disk**, and once its delay exceeds `finality_limit`, large penalties are no longer
  sold.
- **We made a mistake.** At first a wiped sequencer was ready only after 4.6 s, of which 2.5 s were spent syncing. The
  writing of its fetched state backed off too, and whenever a delay overran, the extra time was lost. Now a log with
  over 32 MiB waiting does not back off, and a delay that overruns shortens the next one. The sequencer is then ready
  after 3.3 s, with 1.5 s of syncing. We did not measure the two changes separately.
- **The goroutine that applies settlement blocks also saved its own checkpoints**, so yielding would have held up
  verdicts and settlement's blocks. Saving and pruning now run beside that goroutine.

## Settlement writes once

This was later undone, because one bad sector harmed both the log and the record. [holes.md](holes.md) has the cost.

A settlement member wrote each statement and hash to its replicated log, and then again to its copy of the record.

| option | why not, or why |
| --- | --- |
| One entry for each block, so that the log is the record | Three members would fsync 6 MB at the same moment, every second |
| Entries hold only references to the sequencers and chains | What is final would depend on the operator's disks |
| The record names entries, and the log is kept as long as the record | A member that takes a peer's checkpoint drops its log, and with it blocks that it has yet to apply |
| **The record names places in the log's files, and holds those files by hard links** | Chosen. Neither side knows when the other prunes. The record's directory is still complete by itself, so replays and archives are unchanged |

The record thus *references* bytes in a *source log*. `disk.Log` implements these references, so checksums, damage and
power cuts are handled as for any other log record. Data that cannot be referenced is written in full. That applies to a
block that was fetched from a peer, to an entry that the member's own disk does not have yet, and to everything on a
file system without hard links. Settlement's log no longer reuses its files, and does not need to.

The test of power cuts found a bug in the first version. A segment that had been truncated to nothing still counted the
bytes that it had referenced. It therefore seemed full, and got a successor with the same first log record. The source
log must also be opened before the record, because opening a log may truncate a file that the record references.

Settlement's checkpoint used to hold the open block, which is 3 MB on average. The checkpoint now describes the moment
just after the last block was closed, and so holds no part of the open block.

## Memory and CPU of settlement and oracles

The aims were 0.6 GiB of live memory for settlement, 0.3 GiB for the oracles, and 0.4 cores. A heap profile under
steady.json shows 91 to 106 MB live in a member and 89 MB in an oracle, which is **0.3 and 0.17 GiB in all**. The rest
of the 290 MiB that each process held was memory that the runtime's settings reserved. Six recent blocks take 40 MB, and
the open statements take 16 MB. The open statements also had a second buffer of 12 MB, and are now compacted in place.

**We missed the aim for CPU, with 0.52 cores, down from 0.54.** The profile is flat: system calls and wake-ups take 27%,
applying blocks 27%, and the hashes that the format requires 11%. Blocks are now checked without decoding their
statements. Decoding a statement in place was 16% quicker, but that is only 0.01 cores, so we did not keep it.

## Restarts

We made one run at full load, on a young network with little state. A killed leader was ready in 0.5 s, a wiped follower
in 3.3 s, and all sequencers in 0.7 s. All settlement members were ready in 2.3 s, a wiped oracle in 1.3 s and a wiped
member in 5.2 s. The audit was clean. These faults came within the first minute, so the figures do not replace those of
restarts.json.
