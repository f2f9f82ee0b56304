# Sixteen Go runtimes on one machine

**Problem.** At the baseline 80 to 120 threads were runnable at once on 32 cores, and the load generator itself sent
70 ms late. Every process believed that it had 32 cores, and woke that many threads for each collection. A gateway's
small heap was collected about twenty times for every 15,000 requests, while a sequencer's could double to gigabytes.

**Changes** (`internal/node/runtime.go`). `GOMAXPROCS` and `GOGC` still override them.

- Each node takes a share of the cores by its role, among the nodes that `network.toml` puts on its host, with room to
  burst to twice that. A node alone on its machine keeps them all.
- A collection comes after a fixed amount of garbage, 128 to 512 MB by role, not after the heap has doubled.
- Chains, settlement and oracles run at a lower priority. They have hundreds of milliseconds to spare; a receipt has none.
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
touches all of it: sixteen nodes took 4 GiB each and the machine ran out of memory. It is now sequencers only, and never
under the detector.
