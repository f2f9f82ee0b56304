# What the fixes of release 7 cost

**About 0.2 ms at p50 and 0.5 ms at p99, or 5%, and no processor time that shows.** That rests on the three runs with a quick disk.
`workloads/steady.json` ran on f030f396 and on 40516146, which has the fixes and no work on speed, in turn. The virtual machine had 32 cores
(EPYC, no AVX-512), and ran nothing else. The floor ran for 10 s before each run. All six runs count, served everything, and had clean audits.

| code | the floor: p50; p99 | p50, ms | p99, ms | worst 10 s, ms | the nodes' cores | fsync, p99 | withheld cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f030f396 | 1.9; 3.6 | 4.9 | **22.3** | **32.4** | 11.7 | 6.8 | 0.8 |
| 40516146 | 1.8; 3.3 | 4.0 | 8.4 | 8.8 | 11.5 | 2.1 | 0.2 |
| f030f396 | 1.7; 3.0 | 4.6 | **17.7** | **33.8** | 10.8 | 6.5 | 0.0 |
| 40516146 | 1.8; 3.4 | 4.8 | **28.3** | **389** | 10.8 | 6.7 | 0.1 |
| f030f396 | 1.8; 3.3 | 3.8 | 7.8 | 8.2 | 11.1 | 2.0 | 0.1 |
| 40516146 | 1.8; 3.1 | 4.0 | 8.3 | 8.9 | 11.1 | 2.0 | 0.1 |

Both wrote 400 MB/s. Each of the three misses began between the run's seconds 37 and 39, with slow fsyncs, and lasted to its end.

## An earlier try

Its host withheld so much that only the last run counts. Every audit was clean.

| run | code | p50, ms | p99, ms | worst 10 s, ms | withheld cores |
| --- | --- | --- | --- | --- | --- |
| 1 | f030f396 | 35.7 | 860 | 10,000 | 13.0 |
| 2 | 384868f7 | 22.8 | 350 | 502 | 15.8 |
| 3 | f030f396 | 1,053 | 10,000 | 10,000 | 21.2 |
| 4 | 384868f7 | 39.8 | 129 | 140 | 13.7 |
| 5 | f030f396 | 5.5 | 108 | 148 | 14.6 |
| 6 | 384868f7 | 3.8 | 8.3 | 8.8 | 0.2 |

Run 3 served 54% of its requests. In run 6 the nodes took 11.8 cores, and wrote 403 MB a second.

Two costs are suspected, from a busy host. The engine's check of each seal cost about 7% of its legs a second. `BenchmarkBook` went from
between 2.1 and 3.0 µs to between 2.7 and 4.0 µs.
