# Where the time goes, on one machine

**Found:** at 40,000 requests a second a receipt takes 2.0 times the least at p50, and 2.4 times at p99, while the disk is quick. But the disk has a slow state,
in which it takes only about 350 MB/s of new bytes, and stops for 4 ms at a time. The nodes write 300 MB/s of those. At 80,000 that state is the ceiling, and at 100,000 the cores are too.
**Decided:** nothing changes. In the slow state p99 is about 21 ms, and no way of yielding brought it under 15. So the table holds for the release. [A later table](spells.md#where-the-time-goes-before-and-after) has a trace of the slow spells.

The table's runs are of `f030f396`, with all nodes and the load on a virtual machine with 32 cores (EPYC, no AVX-512) and one disk. Every audit was clean.
We sampled the kernel's counters, traced every write and fsync for 10 s, and profiled for 5 s ([the scripts](where-the-time-goes.patch)). A star marks a run whose host
withheld over three cores in some second, so that its latency does not count. The first column is from [seven runs of earlier commits](runs/release-6-under-one-generator.md) that count.

## The table

Times are in ms, as "typical / the slowest 1%".

| | the least | 40,000 | 40,000* | 40,000*, with a slow disk for 20 s | 80,000* | 100,000, for 33 s |
| --- | --- | --- | --- | --- | --- | --- |
| **a request** | **2.1 / 3.6** | **4.2 / 8.8** | 4.3 / 12.2 | 12.3 / 69 | 146 at p50 | 498 at p50 |
| served | | all | all | all | 86% | 67% |
| the floor, on that machine | | 1.8 / 3.3 | 2.0 / 3.7 | 3.7 / 9.4 | 5.0 / 11.5 | 2.5 / 5.3 |
| the load is sent late | | | 0.05 / 0.2 | 0.07 / 0.6 | 0.08 / 6.3 | 0.1 / 15 |
| a gateway recovers the senders | 0.12 | 0.4 / 2.1 | 0.4 / 2.1 | 0.5 / 4.0 | 1.7 / 1,177 | 16 / 1,799 |
| the frame waits for an entry | | 0.6 / 1.4 | 0.6 / 1.4 | 0.7 / 3.0 | 0.7 / 214 | 55 / 419 |
| **a majority fsyncs it** | | 1.3 / 3.7 | 1.4 / 6.1 | 5.5 / 37 | 8.1 / 174 | 68 / 246 |
| (one write, within that) | | | 0.7 / 3.0 | 1.8 / 16 | 1.6 / 83 | 8.0 / 144 |
| (the leader's check, beside it) | | | 1.3 / 3.2 | 1.6 / 6.7 | 2.7 / 17 | 6.7 / 52 |
| it waits for the check or a permit | 0 | 0.0 / 0.9 | 0.0 / 0.7 | 0.0 / 4.4 | 0.2 / 75 | 19 / 117 |
| the book decides | 0.1 | 0.1 / 0.7 | 0.1 / 0.7 | 0.3 / 2.5 | 0.5 / 6.8 | 1.2 / 11 |
| the leader signs | 0.1 | 0.2 / 0.8 | 0.3 / 0.9 | 0.4 / 2.8 | 0.5 / 6.6 | 1.3 / 15 |
| the gateway replies | | | 0.0 / 0.2 | 0.0 / 0.4 | 0.0 / 35 | 2.0 / 36 |
| the nodes' cores | | 11.6 | 12.0 | 12.2 | 16.5 | 17.8 |
| MB/s | | 400 | 402 | 390 | 565 | 490 |
| the device is busy | | | 89% | 94% | 91% | 85% |

The stages add up to 2.8 ms of the 4.3. The rest is the four hops outside the sequencers, the sockets' rounds, and the client's check of the receipt.

**How we counted the least.** The floor has all hops, one fsync, and its own gathering, so the empty cells are within its time. Three steps must be in series with it: one pass of recovery,
[118 µs](cost-of-a-gateway.md#the-roofline); the book, at 2.5 µs for each of an entry's 40 requests; and a signature with its tree. At 100,000 the same count gives 2.9 / 5.7.

| for each second of load | 40,000 | 80,000 | 100,000 |
| --- | --- | --- | --- |
| cryptography: 1.3 senders recovered at 16 µs, confirmed twice at 11.5, and hashed three times, is 63 µs | 2.5 cores | 5.0 | 6.3 |
| the floor, with its load generator, nearly all in the kernel | 8.8 cores | | 15 |
| the copies that the design keeps, 250 MB at 40,000, over the slow disk's 350 MB/s | 0.7 s | **1.4 s** | **1.8 s** |
| the sequencers' three logs alone, over the same | 0.2 s | 0.5 s | 0.6 s |

## What each role does with its time

These are cores, summed over a role's nodes. *Queued* is the time in which threads were ready and had no core, and *in fsync* the time that they slept in one, both in seconds a second.
The rest of the time they wait for a message.

| | cryptography | other computing | sockets | files | going to sleep, and waking | queued | in fsync |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **40,000**: 2 gateways | 1.50 | 1.27 | 0.75 | 0.02 | 0.38 | 0.76 | 0 |
| the leader | 1.01 | 1.11 | 0.22 | 0.17 | 0.34 | 0.58 | 1.15 |
| 2 followers | 0.04 | 1.01 | 0.12 | 0.28 | 0.33 | 0.64 | 2.23 |
| 6 chains | 0.64 | 0.34 | 0.08 | 0.06 | 0.12 | 0.60 | 0.10 |
| 3 members | 0.12 | 0.42 | 0.06 | 0.15 | 0.14 | 0.69 | 0.33 |
| 2 oracles | 0.04 | 0.16 | 0.01 | 0.01 | 0.02 | 0.15 | 0 |
| the load | 0.25 | 0.93 | 0.56 | 0.01 | 0.22 | 0.98 | 0 |
| **100,000**: 4 gateways | 2.25 | 2.96 | 1.30 | 0 | 0.65 | 10.6 | 0 |
| the leader | 1.12 | 0.86 | 0.12 | 0.13 | 0.10 | 4.8 | 0.72 |
| 2 followers | 0.07 | 1.16 | 0.07 | 0.24 | 0.17 | 3.4 | 1.55 |
| 6 chains | 1.00 | 0.48 | 0.09 | 0.12 | 0.15 | 3.5 | 1.09 |
| 3 members | 0.18 | 0.75 | 0.08 | 0.50 | 0.20 | 3.7 | 0.89 |
| 2 oracles | 0.04 | 0.33 | 0.01 | 0.04 | 0.04 | 0.7 | 0.08 |
| the load | 0.67 | 2.24 | 1.42 | 0.04 | 0.24 | 10.6 | 0 |

At 100,000 the queues are from seconds 7 to 12, when the disk was quick and 27 cores were busy, and the other columns from its slow state. Some thread waited for a core in 59% of those seconds,
against 15% at 40,000. The profiles are flat. Apart from cryptography, the largest items at 40,000 are the gateways' one `send` for each receipt, with 0.66 cores, and the sequencers' fsyncs, with 0.35.
No function of our own takes over 0.12.

## The bytes

This is every write of 10 s at 40,000 a second. The device received the same bytes to within 2%, and 7 MB/s of inodes.
A request has 590 bytes, so one copy of all is 24 MB/s. *Least* is what the [design's copies](bytes-behind-the-receipt.md) need.

| who | what | MB/s | least | fsyncs a second | MB/s when 100,000 were offered |
| --- | --- | --- | --- | --- | --- |
| 3 sequencers | the log, padded to pages | 92 | 85 | 2,954 | 173 |
| | the anchors, which carry its newest entries | 92 | 0 | 2,953 | 11 |
| | statements; accounts and heads | 17; 10 | 16; 0 | 11 | 13; 11 |
| 6 chains | blocks; checkpoints | 26; 7 | 24; 0 | 85 | 42; 6 |
| 3 members | copies of blocks; of checkpoints | 76; 13 | 72; 0 | 23 | 125; 11 |
| | their log, its index and their anchors | 19 | 19 | 319 | 28 |
| | the record; its checkpoints | 19; 3 | 19; 0 | 2 | 31; 7 |
| 2 oracles | the record and its index; checkpoints | 15; 2 | 15; 0 | 1 | 26; 6 |
| all | | 391 | 250 | 6,350 | 490 |

A new log's zeros add 85 MB/s in its first 15 s, and the chains' checkpoints are 12 MB/s over a whole run. The bench's history adds 7.

## The disk has two states

Four writers of 256 KiB, with `O_DIRECT` and an fsync each, flooded the idle machine's disk for 70 s. In each 5 s it took 1,020, 693, 994, 1,014, **372, 393, 410, 393, 413**, 1,199, 1,014, **419, 476 and 434** MB/s.
On a second machine we then timed other writes between floods, in 13 rounds of 5 s. These are MB/s, and the p99 of a write with its fsync in ms.

| | quick: 7 rounds | slow: 6 rounds |
| --- | --- | --- |
| new blocks, as fast as they go | 940 to 1,260; 1.2 to 1.8 | **315 to 390**; 5.6 to 10 |
| the same MiB of each file, over and over | 1,510 to 1,890; 1.1 | **1,350 to 1,640; 1.2** |
| half of each | 1,110 to 1,440; 1.5 | 490 to 630; 4.9 to 10 |
| new blocks, 16 KiB at a time | 93 to 121; 1.0 | 67 to 93; 4.7 |
| new blocks at 300 MB/s | all; 0.6 | all but once; 5.3 to 12 |
| new blocks at 200 MB/s | all; 0.7 | all; **5.3 to 11** |

- **The limit is on new bytes, and not on operations or rewrites.** That is how Linux treats a process that has dirtied too much of its cache: it sleeps for a tick, and a page that is dirty already costs
  nothing. So the host probably caches this disk and ignores its flushes. We cannot see the host, so this is an inference.
- **So the anchors' 92 MB/s are not what fills it.** We had guessed that they were, and that explains why [a lower `CarryBytes`](runs/release-6-under-one-generator.md#the-disk-is-the-limit-above-40000) served no more.
- The slow state began after 11 to 19 GB of new bytes, and lasted 14 to 25 s or more. Just after a flood, even 200 MB/s meet stops of 4 ms.

## Why the slowest were slowest

- **In the slow state, the disk.** In the third column a write to the device took 0.5 ms on average until second 39, and 1.3 to 2.6 ms for the next 18 s. The worst second's p99 went from 22 to 36 ms
  to between 58 and 142, and back with the disk. At 80,000 a write took 6 to 9 ms, and requests were refused.
- **In a network's first 20 s, its zeros and fresh memory.** In the second column the device took 450 to 500 MB/s then, and the worst second of each three had 12 to 19 ms. Afterwards it had 8 to 12.
- **Otherwise, a background piece in front of an fsync, or a wait for a core.** Earlier traces joined those to single requests: see [the-write-path.md](the-write-path.md#the-trace) and [tail.md](tail.md).
- **At 100,000, the cores.** With a quick disk, p99 was already 223 to 854 ms, and a gateway's threads queued for longer than they ran.

## What we tried against the slow state

The misses can now be provoked. A script floods the disk beside steady.json until a probe's small writes begin to take over 3 ms, and floods again when they cease to. We leave out the seconds
of the floods. "8.7 / 23" is the median of the other seconds' p50 and p99, in ms. Every audit was clean.

**Fewer new bytes.** Of the 300 MB/s, 250 are copies that the guarantees need, 35 are checkpoints, and the rest is padding and indexes. Twice the interval between checkpoints would save a twentieth, and double what a restart
replays. The zeros are overwritten at once, so they should count as rewrites. We built neither change, and [the larger savings](bytes-behind-the-receipt.md#not-taken) each give up a copy.

**Less in front of an fsync.** During a stop, each of about 40 background writers may queue a piece of 256 KiB. One network changed its variant every 2 s, for 120 s, with 12 to 23 slow seconds for each
([the switches](where-the-time-goes.patch)). The table has p99. Only the first run counts, since the others' hosts withheld up to 14 to 17 cores, and they served 99%.

| | first run | second* | third* | fourth* |
| --- | --- | --- | --- | --- |
| as it is | 18.7 | 73 | 95 | 143 |
| one piece at a time in the whole machine, by a lock that a paused node could keep | 15.6 | 27 | | |
| a piece waits until the device has at most one write in flight; none | 18.9; 16.4 | 41; 74 | | |
| a piece goes in parts of 64 KiB | 16.7 | 56 | 156 | 158 |
| so does what a `Sync` has left, which is all that was appended during its round | | | 86 | 73 |
| both in parts of 32 KiB | | | 91 | 81 |
| **both in parts of 64 KiB, and one piece at a time in each process** | | | 67 | 38 |

We built the last, with a bound on every wait ([the patch](parts-in-turn.patch)), and timed it in turn with `0b37fe48`, for 40 s each. All was served, and the seal stayed 1.5 s away.

| | slow seconds | quick seconds, 4 to 7 in a run | p99 of the whole run, floods included | cores |
| --- | --- | --- | --- | --- |
| as it is | 9.6 / 25.0*, 8.7 / 22.9, 8.1 / 20.8 | 4.4 / 11.1*, 4.3 / 8.5, 3.9 / 8.3 | 44*, 246, 29 | 11.5*, 10.4, 10.1 |
| in parts and in turn | 9.0 / 20.5, 9.9 / 19.4, 8.7 / 19.1 | 4.3 / 8.9, 4.2 / 8.7, 4.2 / 8.2 | 33, 33, 38 | 10.7, 10.6, 10.4 |

**It is not in use.** It takes a tenth off the p99, and turns no miss into a pass. It costs 0.3 cores, and four requests to the device for one. We had guessed at much more, from the runs on busy hosts.
The patch is also unfinished. `TestPiecesAreSpreadUntilASyncWaitsForThem` expects one request for a piece, and hangs, and a test of `pagestore` fails where it takes the process's turn.

## What stands in the way of twice the least

Twice the least is 4.2 / 7.2 ms at 40,000 a second. With a quick disk we have 4.2 / 8.8.

| in the way | the measurement | what would move it |
| --- | --- | --- |
| **The other nodes' new bytes on the sequencers' disk**, in its slow state | Four provoked runs gave 7.3 to 9.6 / 20.5 to 25. With the other nodes' data in memory, two gave 5.0 / 12.5* and 4.3 / 11.2, and the probe was slow a quarter as often or less. Right after a flood the floor had a p99 of 3.5 to 5.4, and met almost no stops. | A disk for the sequencers' logs alone. Yielding cannot do it: the slow state lasts 20 s, and a copy may be 0.5 s late. |
| **Two writes for each commit, on a device that is busy 89% of the time** | The majority's fsync is the largest stage, with 1.3 / 3.7 ms. With [no anchor](the-write-path.md#the-anchors-bytes) p99 changed by −31, +15 and −14%, on a busy machine. | Make the anchor a ring that alone is fsynced, and write the log behind it in the background. That halves the fsyncs, and the ring's bytes are rewrites. It needs a new model of restarts, and was not built. |
| **Waits for a core** | The nodes' threads queue for 3.4 s a second, while 14.5 of 32 cores are busy. Recovery takes 0.4 / 2.1 ms, of which a pass is 0.12. The leader's check takes 1.3 / 3.2, so a quicker commit would wait for it. | Fewer wake-ups, or machines of their own for the gateways. |
| **At 80,000, new bytes** | The design's copies need 500 MB/s, and the slow disk takes 350. | A second disk. |
| **At 100,000, cores too** | 27 were busy, and threads queued for 37 s a second. The floor alone takes 15. | A second machine. |

The goals of 10 cores and 250 MB/s are missed too. The 250 is the least that the copies need, with no anchor, checkpoint or padding.

## Separate machines

They have [a table of their own](where-the-time-goes-on-machines.md).
