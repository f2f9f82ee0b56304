# A replica's write: fresh blocks, and the anchor's bytes

**Found:** a write costs trips to the device, and our own writers fill most of its time. **Decided:** a busy log fills its next file ahead.
The log no longer waits for the event loop, or for an anchor that follows it. An anchor that carries nothing on a quick disk saved 80 MB/s, but cost a receipt
0.15 ms, and was reverted. **So we miss 250 MB/s**, and still write about 380.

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

## The anchor's bytes

We wanted three things: each entry written once, no fsync in series, and all that [an anchor proves](intact-majority.md). **No design has all three.**
An acknowledgement must wait until something outside the directory names its entry, or the loss of that one write goes unnoticed. If that is written beside the
log, a power cut can leave it alone, which looks just like that loss. Only its own copy of the entry can then tell a majority how to go on.

| option | gives up |
| --- | --- |
| Carried, as before | Bytes: 100 MB/s, and 250 at 100,000 requests a second. |
| The anchor one write behind, with a note in its cached page | Safety: a directory that loses its last write across a power cut is intact. The model's `Behind`. |
| The log where the anchors are, with hard links in the data directory | The same: one file cannot witness its own last write. A restore in place also changes both. |
| The log's write, then the anchor's, and one flush | Restarts: a device may persist its cache in any order, and the network then stays down. The model's `Ahead`. |
| **Pipelined**: the anchor follows the log, which meanwhile takes the next group | An fsync of one page in series. |

Pipelining has no new states. A log that is two groups ahead of its anchor is `Serial` with a larger group, and the model's `Mixed` lets each write choose.

One network at 40,000 a second drew its variants anew every 0.2 or 0.3 s ([the switches and the scripts](the-write-path.patch)). The table has the effects in percent
against Carried, in three runs of 83, 201 and 193 slots. They ran on 18 cores of a busy machine, whose host withheld nothing. Carried had a gateway's p50 of 4 to 8 ms there,
and differences under about 8% are noise.

| | the gateway's p50 | its p99 | the leader's queue, commit and book |
| --- | --- | --- | --- |
| **Pipelined** | −13, −4, −7 | −13, +1, −13 | −15, −8, −3 |
| Serial | −8, −5, +7 | −7, +6, +1 | −8, −6, +7 |
| Carried on one thread, which starts the log's writeback first | −12, −10, −14 | −18, −8, −19 | −14, −13, −10 |
| One flush (unsafe for restarts) | −16 | −15 | −19 |
| No anchor (a bound) | −22, −2, −12 | −31, +15, −14 | −26, −13, −17 |
| The anchor with `O_DIRECT` and `O_DSYNC` | +4, −8, 0 | +2, −12, +4 | +4, −6, 0 |
| Background pieces of 64 KiB | +2, −6, +1 | +2, −8, −13 | −1, −5, −3 |
| Background pieces in the idle class of I/O | −3, +8 | −7, −2 | −1, +1 |
| A second writer stands by while the first runs the event loop | +7, −7, +3 | +13, −5, +8 | +5, −4, −1 |

Six more runs on a machine of its own, and one at 80,000 on the busy one, showed nothing: the first host withheld 10 to 22 cores, and the other run was overloaded.

- We had guessed that two fsyncs side by side cost one. They share the device and its one flush at a time, and the second needs a thread woken.
- Carried on one thread is the quickest safe variant, by about 4% over Pipelined. It keeps the bytes, and its two flushes are in series on a slow disk.
- Overlapping writes of the log itself lost in the model of three replicas: a request waited 0.47 / 1.56 ms, against 0.34 / 1.13. The device is one queue.
  `O_DIRECT` for the log gave 0.33 / 1.01, which is too little for [its costs](log-has-the-disk.md).

**On a slow disk a second fsync doubles the commit**, and there the bytes matter less. So in that design the anchor still carried if no write of the log in the last 200 ms took under
0.7 ms, and 3 ns for each byte. The quickest write shows the device's own time, whatever is queued. Our first rule lacked the time for the bytes, so large groups
made a busy disk look slow. [An earlier rule](intact-majority.md#what-it-costs-a-receipt) went by consecutive writes. A
busy shared disk would trip that, and then get more bytes.

With several writers, one could append behind a write that had failed, and so give an entry the wrong index. A failure now ends all writes.

### Why it was reverted

We had let a second fsync into the series, against the design's rule, because the busy machine showed no cost. That was a wrong guess. Its threads waited for cores, which
hurt the design that wakes a second one. So we landed it (`da7d515a`, `b2ef54ef`), and then timed exactly that code on a 32-core EPYC of its own, with the choice drawn anew every 0.25 s
for 30 s. The table has the gateway's p50 / p99 in ms, in the slots in which the host withheld under one core. **Only the first run counts as a whole.**

| requests a second | most cores withheld | Carried | Pipelined | the sequencers' MB/s | their cores |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 1.9 | 2.79 / 6.89 | 2.94 / 7.03 | 259; 184 | 5.2; 4.7 |
| 40,000 | 8.1 | 2.86 / 50 | 3.22 / 768 | 300; 175 | 4.9; 4.3 |
| 40,000 | 10.8 | 2.65 / 6.80 | 2.77 / 7.02 | 234; 137 | 5.0; 4.7 |
| 40,000 | 15.9 | 2.88 / 7.29 | 3.10 / 8.14 | 224; 140 | 5.3; 4.7 |
| 80,000 | 6.7 | 10.4 / 115 | 9.3 / 53 | 384; 295 | 4.8; 5.2 |
| 80,000 | 15.1 | 34 / 257 | 23 / 184 | 311; 315 | 5.4; 5.4 |

The bytes include the zeros of a new log. We did not explain the stall in the second run. Over all its slots, the first run gave the clients 4.2 / 9.7 ms.

At 40,000 the series costs 4 to 13% at p50, and saves 0.5 cores and 80 MB/s. Latency comes first, so the anchor carries again. At 80,000 it seemed to gain, in runs that do
not count. A lower `CarryBytes` would now give just that, since a larger group is pipelined. Time it on a quiet host first.

## Chains, members and oracles

At 67,000 requests a second, with AVX-512, chains took 19 µs a request, members 16 and oracles 7. The profiles are flat. A chain spends 39% on its signatures and
hashes, 12% on feeding three members, and 10% on executing. A member spends 28% on the rules and 17% on its copies. Copies of memory take 8 to 14%, at no place over 1%.
We found no change worth a tenth.

With 55% of the requests on one chain, and all seals at one instant, 18 busy cores served 92,000 of 100,000 a second. That chain took 57,000 legs a second, and the seals
stayed 1.6 s away. Chains, members and oracles took 37 µs a request together. That is only the effect of larger batches and of AVX-512.

With 64 chains, chains take 3.3 to 3.6 cores. A chain with 600 requests a second takes 4.7% of a core, and only a fifth of that is its signatures. Most is wake-ups, for 120 pings
and 40 messages of legs a second, and for its ticks. Their logs made 630 fsyncs a second. Unawaited legs now wait for up to 250 ms in such a network, which should make that 260.
