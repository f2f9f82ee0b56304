# The figures of release 7

An independent check ran release 6, `f030f396`, in turn with release 7, `979a69bc`, on one fresh 32-core EPYC virtual machine, without AVX-512 and with one disk.
Each ran all 60 s of steady.json under its own generator, with a new seed, the default settings and its data on disk. The floor ran for 10 s before each run.
**All ten runs are here, and none was repeated.** Everything was served, no leader changed, nothing broke, and every audit was clean. It took about 10 core-hours.

Times are in milliseconds, as p50 / p99. "Cores" and MB/s are the nodes'. "Stolen" is the most cores that the host withheld in any second, and a run counts for latency if that is at most three.

| run | commit | seed | p50 / p99 | p99.9 | longest | worst 10 s | floor | times the floor | cores | MB/s | stolen | counts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | f030f396 | 441839442 | 3.88 / 10.5 | 21.3 | 33 | 16.3 | 1.89 / 3.48 | 2.05 / 3.03 | 12.3 | 403 | 0.1 | yes |
| 2 | 979a69bc | 170254805 | 3.84 / 8.3 | 11.2 | 18 | 9.2 | 1.98 / 3.87 | 1.94 / 2.15 | 11.7 | 397 | 0.1 | yes |
| 3 | f030f396 | 810581345 | 4.00 / 8.2 | 10.5 | 17 | 8.7 | 1.81 / 3.28 | 2.21 / 2.51 | 11.6 | 402 | 0.0 | yes |
| 4 | 979a69bc | 475907489 | 4.06 / 9.0 | 17.6 | 49 | 14.4 | 1.91 / 3.49 | 2.13 / 2.57 | 11.8 | 398 | 0.3 | yes |
| 5 | f030f396 | 795526924 | 3.84 / 8.3 | 11.3 | 22 | 9.2 | 1.79 / 3.31 | 2.15 / 2.50 | 11.3 | 402 | 0.1 | yes |
| 6 | 979a69bc | 1052570846 | 4.10 / 8.6 | 11.1 | 16 | 9.0 | 1.90 / 3.65 | 2.16 / 2.35 | 11.9 | 396 | 0.8 | yes |
| 7 | f030f396 | 499731364 | 4.18 / 8.6 | 10.9 | 16 | 8.8 | 1.92 / 3.69 | 2.18 / 2.33 | 11.9 | 401 | 0.2 | yes |
| 8 | 979a69bc | 303401107 | 4.09 / 8.4 | 11.0 | 17 | 8.6 | 1.87 / 3.37 | 2.19 / 2.49 | 11.9 | 397 | 0.2 | yes |
| 9 | f030f396 | 522603107 | 4.19 / 8.5 | 11.1 | 19 | 8.9 | 1.96 / 3.65 | 2.14 / 2.34 | 11.7 | 402 | 0.1 | yes |
| 10 | 979a69bc | 426752350 | 4.48 / 10.1 | 13.3 | 21 | 11.8 | 1.97 / 3.71 | 2.27 / 2.73 | 12.2 | 395 | 3.5 | **no** |

| run | decode | forward | queue | replication | fsync | check | permit | admission | signing | the leader's bytes; µs | cores: gateways; sequencers; chains; members; oracles |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.37 / 2.0 | 2.68 / 8.5 | 0.56 / 1.4 | 1.28 / 4.5 | 0.63 / 2.2 | 1.16 / 3.1 | 0.01 / 0.7 | 0.12 / 0.6 | 0.23 / 0.7 | 2,302; 11.0 | 4.1; 5.1; 1.4; 1.3; 0.4 |
| 2 | 0.39 / 2.2 | 2.60 / 6.4 | 0.54 / 1.4 | 1.25 / 3.3 | 0.61 / 2.1 | 1.16 / 3.0 | 0.01 / 0.8 | 0.12 / 0.6 | 0.23 / 0.6 | 2,312; 11.5 | 4.2; 4.9; 1.3; 1.0; 0.3 |
| 3 | 0.40 / 2.1 | 2.71 / 6.5 | 0.54 / 1.4 | 1.29 / 3.3 | 0.62 / 2.1 | 1.20 / 3.1 | 0.01 / 0.9 | 0.12 / 0.6 | 0.23 / 0.8 | 2,299; 11.5 | 4.2; 4.8; 1.3; 1.0; 0.3 |
| 4 | 0.39 / 2.1 | 2.75 / 7.0 | 0.56 / 1.4 | 1.33 / 4.0 | 0.64 / 2.1 | 1.23 / 3.1 | 0.01 / 0.9 | 0.13 / 0.7 | 0.23 / 0.8 | 2,315; 11.8 | 4.2; 4.9; 1.4; 1.0; 0.3 |
| 5 | 0.38 / 2.0 | 2.62 / 6.6 | 0.53 / 1.4 | 1.26 / 3.3 | 0.61 / 2.1 | 1.15 / 3.1 | 0.01 / 0.8 | 0.12 / 0.6 | 0.22 / 0.7 | 2,303; 11.2 | 4.0; 4.8; 1.3; 0.9; 0.3 |
| 6 | 0.40 / 2.2 | 2.76 / 6.7 | 0.58 / 1.4 | 1.33 / 3.9 | 0.67 / 2.2 | 1.23 / 3.1 | 0.01 / 0.8 | 0.13 / 0.7 | 0.24 / 0.7 | 2,315; 11.6 | 4.3; 4.9; 1.4; 1.0; 0.3 |
| 7 | 0.41 / 2.2 | 2.80 / 6.8 | 0.56 / 1.4 | 1.33 / 3.8 | 0.66 / 2.1 | 1.24 / 3.2 | 0.01 / 0.9 | 0.13 / 0.7 | 0.24 / 0.8 | 2,301; 11.5 | 4.3; 4.9; 1.4; 1.0; 0.3 |
| 8 | 0.40 / 2.1 | 2.76 / 6.6 | 0.57 / 1.4 | 1.34 / 3.4 | 0.65 / 2.1 | 1.24 / 3.2 | 0.01 / 0.9 | 0.13 / 0.7 | 0.24 / 0.8 | 2,312; 11.8 | 4.3; 4.9; 1.4; 1.0; 0.3 |
| 9 | 0.40 / 2.1 | 2.83 / 6.8 | 0.57 / 1.4 | 1.35 / 3.7 | 0.66 / 2.1 | 1.25 / 3.2 | 0.01 / 0.9 | 0.13 / 0.8 | 0.24 / 0.8 | 2,305; 11.7 | 4.2; 4.8; 1.4; 1.0; 0.3 |
| 10 | 0.41 / 2.1 | 3.04 / 8.1 | 0.66 / 1.4 | 1.53 / 4.8 | 0.76 / 2.8 | 1.33 / 3.2 | 0.01 / 0.8 | 0.15 / 0.8 | 0.25 / 0.9 | 2,312; 11.7 | 4.5; 5.0; 1.4; 1.0; 0.3 |

## What they show

- **Release 7's p99 was under 15 ms in every 10 s of five runs in a row, but only four of them count.** In the fifth the host withheld 3.5 cores. Run 4 was close, with 14.4: one of its seconds had a p99 of 41,
  and we did not keep the logs that would give the cause. Release 6 met the target in four runs of five, and missed it in the machine's first run.
- **This disk never turned slow, for either release.** On other hosts [it does](../spells.md), and nothing in release 7 prevents the misses that follow. So these runs do not show that bug 48 is gone.
- **The goals of 1.7 and 2 times the floor are missed.** The runs that count have 1.9 to 2.2 times its p50, and 2.1 to 2.6 times its p99. So are 10 cores, 300 MB/s, and 1,200 bytes a request.

| median and range of the runs that count | release 6, five runs | release 7, four runs | |
| --- | --- | --- | --- |
| p50 | 4.00; 3.84 to 4.19 | 4.07; 3.84 to 4.10 | within the range |
| p99 | 8.5; 8.2 to 10.5 | 8.5; 8.3 to 9.0 | within the range |
| the worst 10 s | 8.9; 8.7 to 16.3 | 9.1; 8.6 to 14.4 | within the range |
| cores | 11.7; 11.3 to 12.3 | 11.85; 11.7 to 11.9 | within the range |
| MB/s | 402; 401 to 403 | 397; 396 to 398 | **6 fewer at the members**, by [their turns at checkpoints](../fewer-bytes.md), and 1 more at the sequencers |
| the leader's bytes a request | 2,302; 2,299 to 2,305 | 2,314; 2,312 to 2,315 | 0.5% more |
| its µs a request | 11.5; 11.0 to 11.7 | 11.7; 11.5 to 11.8 | about 2% more, at the range's edge |

**So at this load release 7 is neither quicker nor slower than release 6.** The 8% at p99 that the sequencers' turns gained [in a trial](../spells.md#the-slowest-1-on-a-quick-disk) do not show here. Other changes may have
cost as much, or five runs are too few. The nodes took 4.4 to 4.6 GiB in both releases, and the promised seal was 1.5 s away at p50. No other workload ran in this check.
