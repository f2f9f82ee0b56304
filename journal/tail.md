# What makes the slowest 1% slow

**Found:** first touches of memory, threads that the kernel queues beside idle cores, and busy hosts. **Decided:** Heaps are
populated ahead, the hot path's threads take short time slices, and a link's goroutine leaves the loop's thread at once.
**That misses all three goals:** 4 and 7.5 ms, 15 ms at twice the load, and 8 cores.

All figures are from 32-core virtual machines without AVX-512, which ran all nodes and the load. "5.6 / 12.7" is p50 / p99
in ms, at 40,000 requests a second. Every audit was clean, and no promise broke.

## How we looked

[pipeline.md](pipeline.md) found that all stages are slow together. So we traced the machine and not the stages:

    perf record -k monotonic -a -e sched:sched_switch -e sched:sched_waking -e sched:sched_wakeup -e cpu-clock/period=1000000/

We joined 6 s of that with the run's history, and compared what ran and waited while the slowest 1% of requests were under
way with the mean. Hosts differ so much that two runs cannot be compared. So remedies were tried in a *sweep*: every 0.5 s
all processes switch each remedy on or off at random, and a regression over about 200 such slots gives each one's effect.

## Three causes

**1. The first touch of memory.** In the first run on a new machine (9.3 / 84), the leader was clearing a fresh page for
4% of all time, and for **98%** of the time that the slowest requests waited. The host backs a page at its first touch,
which took up to 12 ms for a huge one. A heap grows all the time, because accounts are added. A later run finds pages that
earlier ones have freed, which is why [an earlier comparison](runtime-settings.md) saw no gain in touching them ahead.
A goroutine now populates up to 32 MiB beyond the heap's peak. In a small program whose heap grew to 240 MiB, that cut the
allocations that took over 2 ms from 98 to 7. The next first run, on another machine, gave 9.1 / 27. Fresh page cache
still slows such a run.

**2. Threads that queue beside idle cores.** A warm run on a quiet host (5.6 / 12.7) had 122,000 wake-ups a second, and we
count about 24 on the path of one request.

| a thread that is | a second | waits, ms: p50 | p90 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| woken on an idle core | 91,000 | 0.03 | 0.07 | 0.24 | 1.0 |
| woken on a busy core | 31,000 | 0.03 | 0.28 | 1.55 | 3.7 |
| preempted | 13,000 | 0.03 | 0.17 | 1.30 | 3.3 |

640 times a second a woken thread waited for over 1 ms behind another, **while a median of 14 cores were idle**. Requests
are answered in order, so one such wait delays all behind it. The machine is no busier than usual then (16.4 cores against
16.3), and no function stands out: garbage collection adds about 0.2 cores, and settlement 0.45. Waits for the disk are
no longer than usual.

The less a thread runs, the more often it is queued: 40% of the wake-ups of threads that use under 5% of a core, 21% at 10
to 15%, and 6% above 40%. A chain's reader is such a thread, and a receipt waits for the slowest of six. 3,100 times a second
a thread was queued although its own last core was idle. These kernels start with `sched_vcpu_pack=15`, which we take to
pack small threads onto running cores. We did not change that setting, so this last step is a guess.

**3. The host.** An idle virtual core is halted, and on a busy host each wake-up waits for a real one. With 11 cores
withheld, a wake-up on an idle core took 0.76 ms at p90 and 3.4 at p99, and the same load gave 58 / 126.

## Twice the load

At `99dacbb5` double.json gave 143 / 344, and served 81%. Neither data in memory (88 / 214) nor ten threads for each node
(98 / 233) nor both (77 / 147) cured it. With both, nothing was refused, so the load shedder was not the cause either.
**The leader's loop was full:** 10 to 11.4 µs a request is 80 to 90% of its time, and a commit took 14 ms although an fsync
took 0.2. Since the loop's other work has left it, it takes 6.1 µs, and a quiet host gave 16 / 42 with all served.
What remains is processor time: nodes and load take 23 to 24 cores, and their threads then wait for about as long as they
run. On another host, a sweep that often confined roles to fewer cores served all, but at 45 / 244.

## The first sweep

Effects are in percent. The error, of two standard deviations, is 1.5 for p50, 3.3 for a slot's p99, and 0.5 for processor
time, which includes the load generator's.

| | p50 | p99 | processor | |
| --- | --- | --- | --- | --- |
| time slices of 0.1 ms for gateways, sequencers and chains | −3.6 | −6.7 | +1.4 | kept |
| `SCHED_IDLE` for members and oracles | +0.1 | +6.2 | −0.6 | |
| no cores of their own for the sequencers | +4.5 | +4.6 | +0.4 | they stay |
| a timer slack of 1 µs | −2.0 | +1.0 | +0.7 | |
| a link's goroutine is pushed out of Go's `runnext` | −3.4 | −4.3 | 0.0 | kept |
| a timer slack of 1 ms for Go's monitor thread | −2.1 | −2.8 | −3.1 | not kept, as it needs `CAP_SYS_NICE` |
| answers; entries written on the leader's loop | −0.5; +1.4 | −2.2; +0.3 | −0.5; +0.2 | |
| three more threads for each sequencer | −0.6 | +1.5 | +1.7 | |
| poll rounds of 450 µs, not 250 | +4.0 | +2.2 | −0.9 | |
| an entry every 1.4 ms, not 0.9 | +4.1 | +1.7 | −2.8 | |
| 6 frames in a round trip, not 14 | +2.7 | −3.3 | −1.5 | |
| [a gateway's batches overlap](overlapping-recovery.patch) | −1.1 | +1.3 | +2.6 | |
| pollers; chains' readers keep their thread while they wait | +1.0; −0.1 | +5.1; +2.8 | −0.6; +0.7 | |
| chains gather legs until the next ping, not for 12 ms | −0.9 | +0.1 | −1.3 | kept, as 22 ms |

## The second sweep

The errors are 2.2, 3.6 and 0.6. The two rows for the load generator improve the measurement, and not the nodes.

| | p50 | p99 | processor | |
| --- | --- | --- | --- | --- |
| short slices for sequencers; chains; gateways | −0.3; −3.2; −2.6 | −1.6; −2.8; −5.9 | +0.1; +0.6; −0.3 | kept |
| a link's goroutine is pushed out of `runnext` | −4.8 | −5.7 | −0.5 | kept |
| the leader checks an entry's senders together | −1.3 | −1.4 | −1.7 | kept |
| short slices for the load generator | −2.2 | −5.7 | +0.1 | kept |
| five more threads for the load generator | −2.4 | −4.6 | −0.7 | kept |
| a timer slack of 1 µs | −0.6 | +1.8 | +0.4 | |
| the load keeps off the sequencers' cores | +0.1 | −4.2 | +0.2 | too few cores for twice the load |
| cores of their own for chains; for members and oracles | +1.7; 0.0 | −2.5; −3.4 | −0.4; −0.7 | |
| `SCHED_BATCH` for members and oracles | +0.4 | −1.0 | −0.4 | |
| half as much recovery; 7 replies, not 16, for a goroutine | −0.6; +0.9 | +1.6; +2.5 | +1.6; +0.5 | |

## Processor time

The nodes still take 12.2 cores: gateways 4.2, the leader 3.1, followers 1.9, chains 1.9, members 0.9 and oracles 0.3. The
gateways' recovery alone takes 1.6, and is already SIMD assembly. A third of all time is the kernel's, and the rest of each
profile is flat. Every setting that saved more than 2% cost latency or needed a privilege, so 8 cores need another design.

We did not measure these by themselves: a transfer takes one system call for eight TLS records, a gateway finds a call's batch
mark at once (3% of its profile) and reuses two buffers, and members cache 2 segments of each copy instead of 8. The nodes still
write 300 MB/s. Its rise from 180 is the members' [copies](copies.md).

## Against release 2

These ran in turn on one machine, for 15 s or, at twice the load, 12 s. "Now" has all other changes since `99dacbb5` too, and
its own load generator. Only the last pair had a quiet host. The time to the promised seal did not grow, but **memory did**.

| workload, seed | build | p50 / p99 | served | cores | MiB | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| steady, 12041, the machine's first run | now | 7.8 / 22.1 | all | 13.8 | 4,849 | 2.8 |
| steady, 12042 | `99dacbb5` | 9.9 / 31.2 | all | 12.3 | 3,937 | 4.8 |
| | now | 5.9 / 14.0 | all | 12.5 | 4,785 | 0.7 |
| double, 12043 | `99dacbb5` | 74 / 209 | 98% | 17.7 | 6,092 | 0.9 |
| | now | 25 / 84 | all | 17.8 | 7,284 | 0.8 |
| steady, 12044 | `99dacbb5` | 6.4 / 14.1 | all | 12.4 | 3,836 | |
| | now | 5.4 / 11.7 | all | 12.2 | 4,861 | |

The floor took 1.7 / 3.1 on an earlier machine, so the last run is 3.2 and 3.8 times that, against a goal of 2.2.
