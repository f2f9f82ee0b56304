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

## The last fixes

Release 6, `f030f396`, ran in turn with release 7 at `61933405`, which has the 84 commits since `7915909b`. The method is that of [the earlier figures](figures-of-release-7.md): one fresh 32-core EPYC
virtual machine with one disk, 10 s of the floor, and then all of steady.json with a new seed. **All six runs are here, none was repeated, and all count**, since the host never withheld over three cores.
Everything was served, no leader changed, nothing broke, and every audit was clean.

Times are in milliseconds, as p50 / p99. Cores, GiB and MB/s are the nodes'.

| run | commit | seed | p50 / p99 | p99.9 | worst 10 s | floor | fsync | cores | GiB | MB/s | the leader's bytes; µs | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | f030f396 | 652958015 | 4.50 / 10.5 | 15.7 | 12.7 | 2.00 / 3.74 | 0.73 / 2.8 | 12.5 | 4.53 | 401 | 2,299; 11.5 | 1.4 |
| 2 | 61933405 | 670344117 | 3.96 / 8.3 | 11.2 | 9.0 | 1.88 / 3.43 | 0.63 / 2.1 | 11.7 | 4.44 | 398 | 2,318; 11.8 | 0.4 |
| 3 | f030f396 | 169814340 | 4.01 / 8.2 | 10.9 | 8.7 | 1.88 / 3.38 | 0.63 / 2.1 | 11.5 | 4.53 | 403 | 2,305; 11.5 | 0.3 |
| 4 | 61933405 | 580786932 | 4.32 / 13.8 | 20.7 | **18.1** | 1.86 / 3.35 | 0.66 / 4.8 | 11.2 | 4.52 | 396 | 2,315; 11.4 | 0.2 |
| 5 | f030f396 | 164089698 | 4.13 / 9.3 | 18.9 | **15.5** | 1.89 / 3.49 | 0.65 / 2.1 | 11.6 | 4.48 | 402 | 2,300; 11.5 | 0.2 |
| 6 | 61933405 | 858952867 | 4.05 / 8.8 | 12.3 | 10.3 | 1.84 / 3.52 | 0.65 / 2.2 | 11.7 | 4.52 | 399 | 2,317; 11.7 | 2.0 |

**Each release missed the target of 15 ms in every 10 s in one run of three.** In run 4 the p99 was 12 to 23 ms for 17 s on end, and the nodes logged 52 slow seconds, all for the disk
([bug 48](../bugs/048-p99-over-15-ms.md)). Run 5 had two slow seconds in a row, with a p99 of 30 and 21.

| median and range | release 6 | release 7 | release 7 before these fixes, at 979a69bc on another machine |
| --- | --- | --- | --- |
| p50 | 4.13; 4.01 to 4.50 | 4.05; 3.96 to 4.32 | 4.07; 3.84 to 4.10 |
| p99 | 9.3; 8.2 to 10.5 | 8.8; 8.3 to 13.8 | 8.5; 8.3 to 9.0 |
| the worst 10 s | 12.7; 8.7 to 15.5 | 10.3; 9.0 to 18.1 | 9.1; 8.6 to 14.4 |
| cores | 11.6; 11.5 to 12.5 | 11.7; 11.2 to 11.7 | 11.85; 11.7 to 11.9 |
| MB/s | 402; 401 to 403 | 398; 396 to 399 | 397; 396 to 398 |
| the leader's bytes a request | 2,300; 2,299 to 2,305 | 2,317; 2,315 to 2,318 | 2,314; 2,312 to 2,315 |

**These runs show no cost of the fixes at this load.** Release 7's medians of latency, cores and memory lie within release 6's range, as they did before. But `7915909b` itself did not run,
and three runs can show neither a cost of a few percent nor whether one release meets a slow disk more often. No other workload ran.

## The final build

Release 6 ran in turn with `8d3b8cfe`, four times each, by the same method. The one later commit of code changes only `keelhaul recover`. **All eight runs are here, and none was repeated.**
Run 1 does not count, since its host withheld 11.6 cores. Everything was served, no leader changed, nothing broke, and every audit was clean.

| run | commit | seed | p50 / p99 | p99.9 | worst 10 s | floor | fsync | cores | GiB | MB/s | the leader's bytes; µs | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | f030f396 | 388154251 | 8.32 / 77.3 | 119.8 | **110.6** | 2.47 / 6.46 | 1.20 / 8.9 | 12.6 | 4.75 | 392 | 2,291; 11.1 | 11.6 |
| 2 | 8d3b8cfe | 365475973 | 3.86 / 8.5 | 11.6 | 9.5 | 1.96 / 3.99 | 0.64 / 2.1 | 12.1 | 4.57 | 411 | 2,312; 11.6 | 0.2 |
| 3 | f030f396 | 643172360 | 4.26 / 10.4 | 17.0 | 14.5 | 1.91 / 4.36 | 0.68 / 2.5 | 12.0 | 4.55 | 401 | 2,301; 11.4 | 2.5 |
| 4 | 8d3b8cfe | 181717566 | 4.26 / 9.2 | 12.3 | 10.0 | 2.04 / 4.50 | 0.68 / 2.4 | 12.3 | 4.43 | 410 | 2,317; 12.0 | 0.5 |
| 5 | f030f396 | 487628257 | 4.34 / 9.8 | 13.5 | 11.9 | 1.88 / 3.57 | 0.70 / 2.7 | 12.1 | 4.41 | 401 | 2,301; 11.4 | 2.0 |
| 6 | 8d3b8cfe | 942308724 | 3.78 / 8.0 | 11.0 | 8.5 | 1.94 / 3.78 | 0.59 / 2.0 | 11.5 | 4.48 | 413 | 2,317; 11.7 | 0.1 |
| 7 | f030f396 | 141920575 | 3.98 / 9.0 | 17.7 | 14.3 | 1.76 / 3.15 | 0.62 / 2.1 | 11.5 | 4.46 | 403 | 2,301; 11.4 | 0.1 |
| 8 | 8d3b8cfe | 555368305 | 3.83 / 8.0 | 10.2 | 8.2 | 1.85 / 3.33 | 0.60 / 2.0 | 11.5 | 4.50 | 413 | 2,317; 11.8 | 0.0 |

**Net of the work on speed, all the fixes cost about 10 MB/s of writes, or 2.5%, and no latency or cores that these runs can show.** The leader's time for a request is about 0.3 µs longer.
The lower p99 is no gain to count on: release 6's runs lost more cores to their host.

The new writes are the [gateways' receipts](../receipts-on-disk.md), at 13.5 MB/s. An earlier comparison, on another machine, had `8b720db6` without them and `9524c1b3` with them:

| run | commit | p50 / p99 | p99.9 | worst 10 s | slow seconds | cores | MB/s | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8b720db6 | 6.03 / 16.1 | 22.3 | **18.4** | 47 | 12.8 | 393 | 5.7 |
| 2 | 9524c1b3 | 3.91 / **18.6** | 229.9 | **218.1** | 23 | 12.0 | 410 | 0.1 |
| 3 | 8b720db6 | 4.19 / 9.0 | 12.0 | 9.8 | 0 | 12.0 | 396 | 1.9 |
| 4 | 9524c1b3 | 4.09 / 9.1 | 22.4 | **15.4** | 6 | 11.8 | 412 | 0.1 |
| 5 | 8b720db6 | 3.93 / 8.0 | 10.3 | 8.3 | 0 | 11.5 | 397 | 0.1 |
| 6 | 9524c1b3 | 4.21 / 8.6 | 11.5 | 8.9 | 0 | 12.0 | 410 | 0.2 |

**So two of the seven runs with that store missed the target on a quiet host**, one with a pause of 262 ms. Their logs were not kept. Earlier builds had such pauses too, from the shared disk
([bug 4110](../bugs/4110-a-pause-outside-the-leader.md)), and seven runs cannot show whether the gateways' syncs make them more frequent. No timed run was long enough for a gateway to prune.
