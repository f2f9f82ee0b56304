# Slow spells, and a trace that names their causes

**Found:** at the full load, every spell and long pause that we caught was the machine's: its disk stalled all writers, or its host withheld cores. While both are quick, the sequencers'
simultaneous checkpoints held a third of the slowest 1%. **Decided:** each process logs a `slow second` with its cause, and the voters take turns at checkpoints, which takes 8% off p99.
The anchor still carries its entries. **So we miss all three targets:** 15 ms in every 10 s while the disk is slow, twice the floor's p99, and 300 MB/s.

Figures are of steady.json at 40,000 requests a second, on 32-core virtual machines with one disk, unless they say otherwise. "4.1 / 8.4" is p50 / p99 in ms. Every audit was clean.
[The patch](spells.patch) has the switches and the scripts.

## The problem

In three runs of six, p99 rose from 8 to about 20 ms at second 38, and stayed there. One of them also paused for 444 ms. An earlier pause of 216 ms seemed to lie outside the leader's stages
(bugs 48, 2581 and 4110). Such a spell does not show on demand, and the stages' histograms cover a whole run and only the path's own code.

## The trace

Package `pauses` is always on, in each node and in the load generator. It times every write and fsync, every burst of the event loop, and the first touch of the heap's huge pages. A goroutine
notes how late it wakes, every 20 ms in gateways, sequencers and the generator, and every 100 ms elsewhere. Once a second it reads the most time that one core had stolen, the runtime's stops of the world, page faults,
and the kernel's pressure. It logs a second that had one long wait, or many short ones, for up to a minute in a row and then once a minute.

    msg="slow second" node=sequencer-1 cause=disk disk=216ms/225ms loop=17ms/83ms stolen=10ms worldStopped=0s collections=0 faults=32 ...

One wait lengthens others, since a process that does not run also seems to have a slow disk. So the cause is the first of `host`, `memory`, `collector`, `stopped`, `disk` and `loop` that explains half of the worst wait.
On real nodes, SIGSTOP gave `stopped` and an injected stall gave `disk`, each with its length. The unit test plays all six. One process cannot tell its own stop from the whole machine's, but then all processes log at once.
A slow fault in other memory shows only as `loop` or `stopped`, with its `faults` and `inKernel`. A collection that slows goroutines without stopping them shows only in `collections`.

## What the spells were

We first made twelve runs on two machines, of 50 to 80 s, beside a probe that rewrote one page every 8 ms. Their hosts were busy in most, which served this purpose. We read the lines of each run's worst seconds.

| cause | what the lines showed | the worst second's p99 |
| --- | --- | --- |
| `disk`, as a spell | Writes took 20 to 120 ms, in all three sequencers at once, and 10 to 50% of the probe's took over 3 ms. | 22 to 123 |
| `disk`, as a pause | Single writes took 190 to 770 ms, in sequencers, members and chains. In one run, no core had lost over 10 ms then. | 264; in two runs, 1 and 2% of the requests were not served |
| `host` | One core was withheld for 110 to 540 ms of the second. | 32 to 138 |
| `memory` | The first touch of a huge page took up to 17 ms, only in a machine's first run. | none by itself |
| `collector`, `stopped`, `loop` | None of the worst seconds. The world was stopped for at most 6 ms of them. | |

**The pause of 216 ms was inside the leader after all.** We stalled the sequencers' disks for 216 ms in a run of 60 s. The p99.9 of `forward` was 183 ms, and that of `replication` 10.4. The bug has 163 and 10.
The gateway's stages count requests, and the leader's count entries. A leader proposes only a few entries while its disks stall, so a stall hides beyond their p99.9. That shows that a stall fits, and not that the old run had one.
Linux lets a process that has dirtied too much sleep for up to 200 ms at a time, which would fit 216 and 413 ms, and [what we infer of the host](where-the-time-goes.md#the-disk-has-two-states).

### Wrong guesses

- **A timer.** Three spells had begun at second 38, which suggested the 30 s after which dirty pages expire. On other hosts they began at 4, 9, 15, 34, 40, 43, 54 and 71 s, some together with withheld cores. At the first of each run
  the guest had at most 300 MB dirty, discarded nothing, and read under 20 MB/s. By second 38 a run has filled about 9 GB, so a count of bytes fits, of which a busy host's other tenants take a part.
- **TCP.** 200 ms is also the least time to a retransmission, and the length of BBR's probe of the round trip. The kernel counted no timeout in any of the twelve runs, and 250 samples of the busy links showed no such probe.
- **The anchors' bytes.** See below.

## The anchor, judged again

One network drew its variant anew every second. The table has the median of the seconds' p50 / p99, among those with under one core withheld. A second is *slow* if over 2% of the probe's writes took 3 ms.

| | seconds of each | carried | follows the log | writes overlap after 1.5 ms | no anchor, as a bound |
| --- | --- | --- | --- | --- | --- |
| quick | 15 to 17 | 4.13 / 8.4 | 4.53 / 9.2 | 3.98 / 8.2 | 3.57 / 7.9 |
| quick | 4 to 7 | 3.84 / 8.3 | 4.14 / 8.2 | 3.76 / 7.2 | 3.40 / 7.7 |
| slow | 6 to 9 | 13.1 / 58 | 8.8 / 75 | 13.8 / 39 | 10.5 / 117 |
| slow | 3 | 7.7 / 19 | 6.3 / 29 | 6.2 / 24 | 4.6 / 29 |
| slow, by a flood | 10 to 12 | 9.0 / 37 | 12.9 / 51 | 13.5 / 54 | 10.9 / 40 |
| MB/s of all nodes, in a whole run | | 390 to 410 | 320 | | |

The slow rows are noisy, but **no variant comes near 15 ms there, not even one without any anchor**. The two whole runs had a worst 10 s of 224 ms when carried and 49 when following. Their hosts withheld 13 cores, so they
do not count, and say nothing of the designs. Following the log saves 80 MB/s that are rewrites of one MiB, which this disk takes at 1,400 MB/s even when it is slow. It costs 0.3 to 0.4 ms at p50, and doubles a commit on a disk with a slow fsync.
The target of 300 MB/s stood in for the tail, and the tail does not depend on those bytes. So the anchor keeps carrying. `CarryBytes: 0` in the sequencer's `openlog.go` is the other choice, and as safe.

| other option | why not |
| --- | --- |
| Only the leader stops carrying | It saves 27 MB/s of rewrites. Its four seconds on a busy host showed nothing, and we dropped it from the draw. |
| One page beside the log's write | That is the model's `Ahead` or `Behind`: a power cut keeps the network down, or [a number is signed twice](intact-majority.md#the-options). |
| A ring that alone is fsynced | That is the model's `Tail`, which loses signed receipts with most anchors. It saves no byte, and could gain no more than the last column. |
| Writes that overlap | 3% at p50, in a prototype that is not safe. A safe one needs a third slot, which release 6 cannot read. |
| Log and anchor on one thread | +9% at p50 and +7% at p99, over 107 slots. On a busy machine it had [seemed the quickest](the-write-path.md#the-anchors-bytes). |
| No zeros ahead of a new log; no padding | The zeros are overwritten within a second or two, so they add no new block. Without padding, each fsync writes a page again. We timed neither anew. |

## The slowest 1% on a quick disk

We joined each request with the spans of all collections, checkpoints, scrapes, background pieces, and writes and bursts of over 2 ms. The table is of one run of 50 s, with 4.16 / 8.97 in its quiet seconds.

| span | of all requests | of the slowest 1% | p99 without them |
| --- | --- | --- | --- |
| a follower's write of over 2 ms | 10% | 51% | 8.3 |
| **the leader's checkpoint** | 10% | 36% | 8.6 |
| a collection in the leader, a gateway or the generator | 3% | 21% | 8.7 |

On 16 cores with a quicker disk, the checkpoints held 68%, and p99 was 6.7 without them, against 8.2. The three sequencers began theirs within 25 ms of each other, every second, since all count from their first entry.
Each encodes and writes 9 MB in 100 ms, so the device got a burst of 270 MB/s, and no majority was undisturbed.

We then drew remedies at random every 2 s, and kept the 107 slots with a quick disk and under 0.6 cores withheld. Two standard deviations are about 6 points at p99 in the first three rows, and 4 in the last.
Without turns, this trial made all three begin at the same instant.

| | p50 | p99 | |
| --- | --- | --- | --- |
| **The voters take turns** | −3.0% | −8.1% | kept |
| Each checkpoint is spread over half a second | −0.5% | −7.4% | It makes each checkpoint later, and so a restart longer. |
| Both | 0.0% | −5.7% | |
| Whole files, such as the chains' checkpoints, at a quarter of the pace | +1.8% | +0.3% | |

A voter's turn is its place in the list, as a part of the interval, by its own clock. The age of a checkpoint is still measured by the monotonic clock, and is never more than before. So a wrong clock only moves a turn. Members take turns too.

## Where the time goes, before and after

*Before* is six runs on one machine, of release 6 and of `40516146` in turn, which differ little on this path. *After* is six runs on another, with the trace and the turns, and before the leader's grants and
the changes of its link. The floor ran just before each. All count. **The second host's disk never turned slow at 40,000, which is luck and no fix.** Different machines cannot show a gain of 8%; the draw above is the evidence for that.

| | the least | before: quick disk, 3 runs | before: slow from second 38, 3 runs | after, 4 runs | 80,000, the members' data in memory | 80,000, all on disk |
| --- | --- | --- | --- | --- | --- | --- |
| **a request** | **2.1 / 3.6** | 3.8 to 4.1 / 7.8 to 8.4 | 4.6 to 4.9 / 18 to 28 | 4.2, 4.5, 4.0, 4.0 / 9.6, 9.3, 8.0, 8.0 | 9.0 / 22.4 | 30 at p50 |
| p99 in the worst 10 s | | 8.2 to 8.9 | 32, 34, 389 | 11.7, 10.1, 8.1, 8.2 | 27.2 | |
| served | | all | all | all | all | **93.7%** |
| the floor | | 1.8 / 3.1 to 3.3 | 1.7 to 1.9 / 3.0 to 3.6 | 1.8 to 1.9 / 3.2 to 3.5 | | 2.2 / 4.6 |
| a gateway recovers the senders | 0.12 | 0.39 / 2.1 | | 0.38 / 2.0 | 0.55 / 4.9 | 0.62 / 672 |
| the frame waits for an entry | | 0.54 / 1.4 | | 0.54 / 1.4 | 0.63 / 2.3 | 0.68 / 193 |
| **a majority fsyncs it** | | 1.28 / 3.3 | 1.4 to 1.6 / 11 to 14 | 1.30 / 3.2 | 3.2 / 10.2 | 4.6 / 173 |
| (one write, within that) | | 0.62 / 2.1 | 0.6 to 0.7 / 6.5 to 6.8 | 0.62 / 2.1 | 0.93 / 4.1 | 1.25 / 69 |
| (the leader's check, beside it) | | 1.18 / 3.1 | | 1.18 / 3.1 | 2.2 / 6.8 | 2.4 / 9.9 |
| the book decides | 0.1 | 0.12 / 0.6 | | 0.12 / 0.6 | 0.30 / 2.1 | 0.40 / 3.7 |
| the leader signs | 0.1 | 0.23 / 0.7 | | 0.23 / 0.8 | 0.29 / 2.0 | 0.36 / 3.1 |
| the nodes' cores | | 11.1 to 11.5 | 10.8 to 11.7 | 11.5 to 12.4 | 19.6 | 17.6 |
| MB/s; the device is busy | | 403 | | 397; 87% | 773, of which 534 to disk; 75% | 652; 90% |

The least is [counted as before](where-the-time-goes.md#the-table). The stages of a quick disk are of one run in each column, the last for *after*. In the fifth column the bench's history was in memory too.

| cores: in the program / in the kernel / queued for a core | 40,000, the last run | 80,000, the members' data in memory |
| --- | --- | --- |
| gateways, 2 and 4 | 2.80 / 1.33 / 1.11 | 5.81 / 2.15 / 5.38 |
| the leader | 2.08 / 0.73 / 0.70 | 3.15 / 0.72 / 1.95 |
| a follower | 0.63 / 0.38 / 0.52 | 0.90 / 0.41 / 0.80 |
| 6 chains | 1.02 / 0.33 / 0.69 | 1.86 / 0.61 / 1.57 |
| 3 members | 0.55 / 0.39 / 0.83 | 0.91 / 1.10 / 1.32 |
| 2 oracles | 0.23 / 0.06 / 0.17 | 0.45 / 0.25 / 0.41 |
| the load | 1.26 / 1.07 / 1.23 | 2.30 / 1.79 / 4.41 |

**Why the slowest were slowest.** At 40,000 the trace logged nothing in three runs. In the machine's first run it logged `memory` six times, beside one second with a p99 of 25 ms. Another second had 26 ms and no line, and
we do not know its cause: its gap of 18 ms is under the trace's limit. **At 80,000 one disk cannot hold the load**: it turned slow after 11 s, writes took up to 206 ms, and the trace logged `disk` over 140 times. With the members' data
elsewhere all is served, and cores are the limit: threads queue for 17 s a second.

## What stands in the way

| of | what | the measurement | what would move it |
| --- | --- | --- | --- |
| 15 ms in every 10 s | The disk's slow state, which the host sets | An outside probe is slow too. With no anchor, p99 is still 29 to 117 ms then. | A device for the sequencers alone. The other new bytes are [payload](fewer-bytes.md). |
| twice the floor's p99, about 6.6 ms | No one thing | With no anchor at all it is 7.7 to 7.9. With turns, no kind of span is worth over 0.4 ms. | Fewer hops and wake-ups on the path. |
| 300 MB/s | The anchors' 80 MB/s, and then 20 more | Following the log gives 320. | That, at 0.35 ms, and no zeros. |
