# The new path against release 5

All 60 s of steady.json, with new seeds, in turn, on a 32-core EPYC without AVX-512 and with one disk. Each release used its own load
generator, and the floor ran for 5 s before each run. Everything was served, no leader changed, and every audit was clean.

| commit | p50 | p99 | worst 10 s | floor | cores | MB/s | MiB | fsync's p99 | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3f7daad9 | 10.3 | 39.2 | 52.6 | 2.0 / 3.8 | 13.7 | 337 | 5,051 | 4.7 | 6.2 |
| a5c0447b | 4.8 | 17.1 | 22.9 | 2.0 / 3.7 | 12.1 | 380 | 4,538 | 3.8 | 6.0 |
| 3f7daad9 | 8.5 | 16.8 | 17.4 | 2.2 / 4.3 | 13.7 | 337 | 4,983 | 2.6 | 0.3 |
| a5c0447b | 5.1 | **19.6** | 23.4 | 1.9 / 3.6 | 11.9 | 381 | 4,651 | 6.5 | 0.1 |
| 3f7daad9 | 8.1 | 15.3 | 16.2 | 2.0 / 3.6 | 13.8 | 341 | 4,892 | 2.3 | 0.5 |
| a5c0447b | 4.2 | 8.8 | 9.5 | 1.9 / 3.5 | 11.7 | 382 | 4,604 | 2.1 | 0.1 |

The first pair does not count for latency. **The second run of the new path counts, and is a miss.** Its fsyncs were three times slower at p99. We do not know
whether the host's disk caused that, or our own writes, which the anchors have raised.

Six runs of 20 s at 7e54d3d0 compared the pace of entries. As it is: 6.4 / 19.6 (4.4 stolen), 4.3 / 9.3 and 4.7 / 9.6, on 13.1, 11.7 and 12.0 cores. With an entry
every 0.45 ms: 5.5 / 12.1, 4.8 / 10.3 and 4.2 / 8.9, on 12.7, 12.8 and 12.1. The queue fell by 0.3 ms and the commit rose as much, so we kept the pace.

## The load generator

With [one timetable for all pacers](../load-generator.md), it sent 0.21 to 0.27 ms late at p99, against 1.5 to 2.8, and took 2.6 to 2.8 cores, against 3.3.
So it is part of the gain above. Release 5 has not run with it: `bench --program` writes a genesis that release 5 refuses.
