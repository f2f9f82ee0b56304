# Sixteen Go runtimes on one machine

Sixteen processes that each assumed the whole machine caused long delays, so we tuned each node's threads, garbage
collection, priority and memory pages. The share of the cores and the huge pages still hold.
[runtime-settings.md](runtime-settings.md) later removed the priorities, the touching of pages and our own timing of
collections.

## The problem

At the baseline (`17f9d05`), 80 to 120 threads were runnable at once on 32 cores, and the load generator itself sent its
requests 70 ms late. Every process assumed that it had 32 cores, and woke that many threads for each garbage collection.
A gateway's small heap was collected about twenty times for every 15,000 requests, while a sequencer's heap could double
to gigabytes.

## The changes

The code is in `internal/platform/node/runtime.go`. `GOMAXPROCS` and `GOGC` still override these settings.

- Each node takes a share of the cores according to its role, among the nodes that `network.toml` puts on its host. The
  node may burst to twice that share. A node that is alone on its machine keeps all the cores.
- A collection starts after a fixed amount of garbage, 128 to 768 MB according to the role, and not after the heap has
  doubled.
- Chains, settlement and oracles run at a lower priority. They have hundreds of milliseconds to spare, and a receipt has
  none. ([Niceness alone turned out to do nothing](slack.md).)
- A sequencer's heap is on huge pages, because most of a sequencer's cost is cache and TLB misses in large tables.

## Measurements

Each row is one run of 12 s at 40,000 requests a second on the shared machine, so the table shows only a direction. We
did not measure the changes one by one, and the first two rows include the fix in [repeats.md](repeats.md).

| | p50 | p99 |
| --- | --- | --- |
| all of the above, with huge pages for every role | 31 ms | 132 ms |
| without huge pages | 59 ms | 374 ms |
| the baseline (60 s) | 109 and 551 ms | 334 and 1,569 ms |

`BenchmarkReplay`, which runs the book alone, took 10.8 µs a request on small pages and 9.7 µs on huge pages.

**What failed.** Go has no switch for huge pages, so a node grows its heap without touching it, marks that range for
huge pages, and frees it. The race detector touches all of that range. Sixteen nodes then took 4 GiB each, and the
machine ran out of memory. We restricted huge pages to sequencers, gateways and the load generator, and never use them
under the detector.

## The first touch of a page

**Problem.** A system-wide profile showed 13% of a sequencer's core clearing fresh huge pages, on the event loop and on
the goroutines that read from peers. On a virtual machine, the host backs each 4 KiB of such a page when it is touched,
and one page fault took up to 15 ms. So for as long as the heap grew, huge pages had improved the median at the expense
of the tail.

| tried | result |
| --- | --- |
| A goroutine that populates pages ahead of the heap, with `madvise` | p99 from 53 to 27 ms on the busy machine, together with [the new book](book.md) |
| All of the first gigabytes at once, beside the load | Worse: 5 GB of faults slowed the whole machine for 12 s, to a median of 22 ms. The generator now touches its own memory before it starts, by which time the nodes have too |
| `madvise` at all | Iterations of the event loop of 12 to 16 ms remained, 15 to 18 a minute. `madvise` holds the address space's lock, for which the runtime's own `mmap` would wait |
| **An atomic write that changes nothing, from the goroutine that also starts collections** | Chosen; those stalls disappeared. A fault cannot be preempted, so from any other goroutine it could hold up a stop of the world |
| Shorter time slices, `SCHED_IDLE` for chains, a niceness of -15 for sequencers | No gain; shorter slices doubled the time spent waiting for a core |

We ran the old code alternately with the first row and the new book, on another 32-core machine, for 26 s each. That
showed no gain above the noise. The p99 of the worst window was 115, 133 and 24 ms before, and **252**, 29 and 21 ms
after. Both ranges follow the time for which the host withheld the cores.

**Collections** were from then on started by `internal/platform/heap`, and the runtime's own goal was set twice as far
away. Left to itself, the runtime starts a collection late, and makes every allocating goroutine help with the marking.
That help took 10 to 35 ms in each of a gateway's collections, and 1 to 5 ms after the change. The load generator's
4,000 goroutines still helped for 60 ms in all, every 18 s. That delayed some 1,000 requests, and the delay was counted
against the network. [We fixed that later](slack.md).

The generator's collection also explains a slow second that we had blamed on a paused leader that was catching up. The
slow second came every 17.7 s in failover.json, with or without faults, and at 48 s the two events happened to coincide.

| tried | the generator's collection |
| --- | --- |
| Rate-limit a lagging follower also when its entries come from memory (the wrong guess) | no change in that second; dropped |
| Remember 4,096 checked signatures, not 65,536 | 14 to 16 ms, from 13 to 19; kept |
| 24 threads during a collection, not 9 | 14 to 15 ms, for over twice the CPU; dropped |
| Stacks that never shrink | 11 to 14 ms, within the noise; dropped |

**The cost** was memory. On a machine with eight cores or more, a gateway held 0.8 GiB and a sequencer 0.5 GiB from
their start, even when idle. The touching of pages [changed again later](cold.md).
