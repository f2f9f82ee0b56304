# Releases 5 and 6 under one load generator

All 60 s of steady.json, with new seeds, in turn, on a 32-core EPYC without AVX-512 and with one disk. The generator of `99f8fa59` drove both, with `bench --program`, and the floor ran
for 5 s before each run. Everything was served, no leader changed, and every audit was clean. Every run counts.

| commit | p50 | p99 | worst 10 s | floor | cores | MB/s | MiB | fsync's p99 | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3f7daad9 | 7.6 | 18.8 | 21.1 | 1.8 / 3.3 | 14.1 | 340 | 4,967 | 2.5 | 0.1 |
| 99f8fa59 | 4.2 | 9.4 | 10.5 | 1.8 / 3.4 | 12.0 | 401 | 4,560 | 2.3 | 1.6 |
| 3f7daad9 | 7.9 | 23.2 | 31.7 | 2.0 / 3.7 | 13.7 | 339 | 5,033 | 3.4 | 0.8 |
| 99f8fa59 | 3.9 | 8.3 | 8.8 | 1.9 / 3.3 | 11.6 | 402 | 4,520 | 2.0 | 0.0 |
| 3f7daad9 | 7.7 | 22.8 | 39.9 | 1.9 / 3.5 | 13.6 | 342 | 5,066 | 2.9 | 0.2 |
| 99f8fa59 | 4.2 | 8.6 | 9.2 | 1.8 / 3.3 | 11.7 | 402 | 4,620 | 2.1 | 0.2 |

Under its own generator, on [another machine](cost-of-the-new-path.md), release 5 had a p50 of 8.1 to 8.5. So the generator is about 0.5 ms of the gain at the median, and the nodes are 3.6.

Release 6 takes 2.1 to 2.3 times the floor's p50, and 2.5 to 2.7 times its p99. Against `a5c0447b`, its best run is within noise. It writes 20 MB/s more, which are the
[zeros ahead of the log](../the-write-path.md#fresh-blocks), once in a disk's life.
