# The log has the disk

**Problem.** A receipt waits for one thing on the disk, the fsync of the sequencers' log. But all nodes together wrote 4,950 bytes for each receipt,
and only 2,050 of them were that log's entries. When a shared disk [slowed down](soak.md), the other writers kept their pace and receipts paid.
An idle network held 897 MB.

| bytes for each receipt, steady.json | sequencers | settlement | chains | oracles | all |
| --- | --- | --- | --- | --- | --- |
| before, at about 850 fsyncs a second | 2,800 | 990 | 840 | 323 | 4,950 |
| with the changes below, at 1,070 | 2,768 | 497 | 843 | 322 | 4,430 |
| and with a third as many checkpoints of chains, at 1,380 | 2,805 | 494 | 730 | 322 | **4,351** |

Each row is one run. The aim was 4,400. Every further 1,000 fsyncs a second add about 150 bytes.

## The cost of an fsync

Three writers of 27 MB/s each ran at once for 1.5 s, on ext4 without a journal, on a virtual disk. Operations count flushes too.
Bytes are what the device got, over the payload. *Fresh* blocks were allocated and never written.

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

The floor on this device is two operations, a write and a flush. The tenth above it is probably the inode, for the file's time of change.

**`O_DIRECT` was left again.** It gains 5 to 70 µs and 15 to 35 µs of CPU for a sync. But it keeps the log out of the page cache. A restart reads all of the log,
over 400 MB, and a returning follower is served from it. By arithmetic, a 300 MB/s disk would add 1.4 s to one restart and 4 s to three at once, against a target of 3 s.
We did not build it to measure that. It would also need a second path for file systems that refuse it.

**Half of its saving in bytes came without it.** Each sync wrote the last page of the one before again, which is 4 KiB a sync on average. Now the first record after a sync
starts on a new page, unless it fits in the last. That wastes 2 KiB on average, and no more pages are written than the record needs. This is version 3 of the format.
The cost is gaps in the files: about a tenth under load, and at worst as much as the entries.

**Zero-filling was left too, so the first lap of a log is not written in place.** Written blocks save 150 µs and one operation. A log has them once it
[reuses its files](reuse.md), which at full load is after 15 s, once in the life of a disk. Under load the median fsync was 0.45 ms in a run of 24 s, and 0.33 to 0.35 ms in runs of 66 s.
Filling ahead would write every byte of that lap twice: 82 MB/s more beside 175, and up to 500 bytes for each receipt of a one-minute run. Files cannot be reused earlier
without keeping less log for followers. Segments are now 32 MiB and not 64, which brings the first reuse forward by about a second.

**An idle network** held its space as whole segments, allocated at once. A file now grows by as much as its log has taken since it was opened. After 12 s an idle network holds **2 MB**.

## Yielding

Background logs used to start a piece of 256 KiB every 2 ms, and never waited for one. Now every background writer waits for its piece. If that takes over 4 ms, the writer
doubles a rest between pieces, and each quick piece takes a quarter off. Backing off adds at most 2.5 s to a file or to a round of writeback, and a sync waits for at most three rounds.

A real competing writer showed nothing: the disk took 1.7 GB/s that day, and beside a neighbour of 190 MB/s the p99 of an entry was 1.8 ms before and 1.7 ms after.
So `BenchmarkSharedDevice` uses **a model of a device**, one queue with a bandwidth, under the real `disk.Log`. Three logs write 81 MB/s and twelve other writers 72.
The device falls from 300 MB/s for 8 s. The model's own sleeps cost about 1.5 ms.

| device, MB/s | an entry waits, p50; p99, before | after | the longest wait of a block, before | after |
| --- | --- | --- | --- | --- |
| 300 | 1.8; 4.5 ms | 1.8; 4.5 ms | 0.2 s | 0.4 s |
| 180 | 7.1; 20 ms | 3.0; 7.4 ms | 0.2 s | 0.7 s |
| **150** | **327; 772 ms** | **4.2; 13 ms** | 0.5 s | 3.7 s |
| 130 | 1,291; 3,033 ms | 28; 45 ms | 1.2 s | 4.7 s |

    go test ./internal/platform/disk -run XXX -bench SharedDevice -benchtime 1x

At 150 MB/s a patience of 1.5 s gave 14 and 38 ms. With 2.5 s, taking an eighth off gave 3.9 and 23 ms, and a quarter gave 4.2 and 16 ms.

- **It bridges a dip and no more.** What is put off must still be written, so at 130 MB/s receipts suffer after some seconds.
- **Finality is later on a slow disk**, and beyond `finality_limit` large penalties go off sale.
- **A mistake.** At first a wiped sequencer was ready after 4.6 s, of which 2.5 s were syncing. Its copy of the state backed off too, and each rest that ran long was lost.
  Now a log with over 32 MiB waiting does not back off, and a long rest shortens the next: 3.3 s, with 1.5 s of syncing. We did not separate the two.
- **The fold saved its checkpoint on its own goroutine**, so yielding would have held up verdicts and settlement's blocks. It now saves and prunes beside the fold.

## Settlement writes once

A member wrote each statement and hash to its replicated log, and again to its record.

| option | why not, or why |
| --- | --- |
| One entry for each block, so that the log is the record | Three members would fsync 6 MB at the same moment, every second |
| Entries hold only references to the sequencers and chains | What is final would depend on the operator's disks |
| The record names entries, and the log is kept as long as the record | A member that takes a peer's checkpoint drops its log, and with it blocks that the fold still needs |
| **The record names places in the log's files, and holds those files by hard links** | Neither side knows when the other prunes. The record's directory is still complete by itself, so replays and archives are unchanged |

`disk.Log` does the borrowing, so checksums, damage and power cuts are handled as for any record. Whatever cannot be borrowed is written in full: a block that was fetched,
an entry that the member's own disk does not have yet, or all of them on a file system without hard links. Settlement's log no longer reuses its files, and does not need to.

The test of power cuts found a bug in the first version. A segment that was cut to nothing still counted its loans, seemed full, and got a successor with the same first record.
The log must be opened before the record, because opening a log may cut a file that the record borrows from.

Settlement's checkpoint held the open block, 3 MB on average. It is now of the moment after the last cut, and holds none of it.

## Memory and CPU of settlement and oracles

The aim was 0.6 and 0.3 GiB of live memory, and 0.4 cores. A heap profile at steady.json shows 91 to 106 MB live in a member and 89 MB in an oracle: **0.3 and 0.17 GiB in all**.
The rest of their 290 MiB each was memory that the runtime's settings reserved. Six recent blocks are 40 MB, and the open statements 16 MB. Those had a second buffer of 12 MB, and are now compacted in place.

**The CPU aim is missed: 0.52 cores, from 0.54.** The profile is flat: system calls and wake-ups 27%, the fold 27%, hashes that the format requires 11%. Blocks are now checked without
decoding their statements. Decoding a statement in place was 16% quicker, which is 0.01 cores, and was left.

## Restarts

One run at full load, with a young state: a killed leader was ready in 0.5 s, a wiped follower in 3.3 s, all sequencers in 0.7 s, all settlement members in 2.3 s,
a wiped oracle in 1.3 s and a wiped member in 5.2 s. The audit was clean. These faults came within the first minute, so they do not replace restarts.json.
