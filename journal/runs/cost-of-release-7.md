# What the fixes of release 7 cost

We do not know yet. `workloads/steady.json` ran on f030f396 and on 384868f7 in turn, on a virtual machine with 32 cores that ran nothing
else. But its host withheld so much that only the last run counts. That one meets the target of 15 ms. Every audit was clean.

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
