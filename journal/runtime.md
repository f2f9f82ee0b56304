# Sixteen Go runtimes on one machine

**Problem.** At the baseline 80 to 120 threads were runnable at once on 32 cores, and the load generator itself sent
70 ms late. Every process believed that it had 32 cores, and woke that many threads for each collection. A gateway's
small heap was collected about twenty times for every 15,000 requests, while a sequencer's could double to gigabytes.

**Changes** (`internal/platform/node/runtime.go`). `GOMAXPROCS` and `GOGC` still override them.

- Each node takes a share of the cores by its role, among the nodes that `network.toml` puts on its host, with room to
  burst to twice that. A node alone on its machine keeps them all.
- A collection comes after a fixed amount of garbage, 128 to 768 MB by role, not after the heap has doubled.
- Chains, settlement and oracles run at a lower priority. They have hundreds of milliseconds to spare; a receipt has none. ([Niceness alone did nothing](slack.md).)
- A sequencer's heap is on huge pages, because its cost is cache and TLB misses in large tables.

**Measured.** 12 s at 40,000 a second on the shared machine, one run each, so these show a direction and no more. The
changes were not measured one by one, and the first two rows include the fix in [repeats.md](repeats.md).

| | p50 | p99 |
| --- | --- | --- |
| all of the above, with huge pages for every role | 31 ms | 132 ms |
| without huge pages | 59 ms | 374 ms |
| the baseline (60 s) | 109 and 551 ms | 334 and 1,569 ms |

`BenchmarkReplay`, which is the book alone, took 10.8 µs a request on small pages and 9.7 on huge ones.

**What failed.** Go has no switch for huge pages, so the heap is grown untouched, marked, and freed. The race detector
touches all of it: sixteen nodes took 4 GiB each and the machine ran out of memory. It is now only for sequencers, gateways and the generator, and never
under the detector.

## The first touch of a page

**Problem.** A system-wide profile had 13% of a sequencer's core in clearing fresh huge pages, on the loop and on the links'
readers. On a virtual machine the host backs each 4 KiB of such a page as it is touched, and one fault took up to 15 ms. So the huge
pages above had bought their median with the tail, for as long as the heap grew.

| tried | result |
| --- | --- |
| A goroutine that populates pages ahead of the heap, with `madvise` | p99 from 53 to 27 ms on the busy machine, together with [the new book](book.md) |
| All of the first gigabytes at once, beside the load | Worse: 5 GB of faults slowed the whole machine for 12 s, to a median of 22 ms. The generator now finishes its own before it starts, by which time the nodes have too |
| `madvise` at all | Turns of the loop of 12 to 16 ms remained, 15 to 18 a minute. It holds the address space's lock, for which the runtime's own `mmap` would wait |
| **An atomic write of nothing, from the goroutine that also starts collections** | Chosen; those stalls went. A fault cannot be preempted, so from any other goroutine it could hold up a stop of the world |
| Shorter time slices, `SCHED_IDLE` for chains, a niceness of -15 for sequencers | No gain; shorter slices doubled the time spent waiting for a core |

Run alternately on another 32-core machine, 26 s each, the first row and the new book showed no gain above the noise: the worst window was
115, 133 and 24 ms before, and **252**, 29 and 21 after. Both ranges follow the time for which the host withheld the cores.

**Collections** now start from `internal/platform/heap`, with the runtime's own goal twice as far off. Left to itself it starts late, and
makes whoever allocates help: 10 to 35 ms of that in each of a gateway's collections, and now 1 to 5. The load generator's 4,000
goroutines still helped for 60 ms in all, every 18 s, which delayed some 1,000 requests and was charged to the network. [That is mended](slack.md).

That is also the slow second that we had blamed on a paused leader's catching up: it came every 17.7 s in failover.json, with or without faults, and at 48 s the two happened to meet.

| tried | the generator's collection |
| --- | --- |
| Pace a lagging follower also from memory (the wrong guess) | no change in that second; dropped |
| Remember 4,096 checked signatures, not 65,536 | 14 to 16 ms, from 13 to 19; kept |
| 24 threads during a collection, not 9 | 14 to 15 ms, for over twice the CPU; dropped |
| Stacks that never shrink | 11 to 14 ms, within the noise; dropped |

**The cost** was memory: on eight cores or more, a gateway held 0.8 GiB and a sequencer 0.5 from their start, even when idle. Touching has [changed since](cold.md).
