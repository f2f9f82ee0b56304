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

## Six runs in a row

These ran on `b1b206a5`, on another such machine. All were served, with clean audits, and all count. **Two miss 15 ms**, and those are the two with slow fsyncs.

| p50 | p99 | worst 10 s | floor | cores | fsync's p99 | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 4.7 | **21.1** | 24.5 | 2.1 / 6.5 | 12.0 | 6.6 | 1.7 |
| 3.7 | 8.8 | 12.6 | 1.9 / 3.6 | 11.2 | 2.0 | 1.6 |
| 3.7 | 7.8 | 8.2 | 1.9 / 3.4 | 11.2 | 2.0 | 0.0 |
| 4.2 | **17.5** | 47.9 | 1.7 / 3.0 | 11.1 | 4.9 | 0.1 |
| 4.2 | 8.8 | 9.6 | 1.8 / 3.2 | 11.6 | 2.1 | 0.4 |
| 4.2 | 8.9 | 9.8 | 2.0 / 3.6 | 11.7 | 2.1 | 0.8 |

## Other workloads

Each ran once in full, on `67502b2a`, on another such machine, with its data on disk. At most 1.1 cores were stolen, so all count. Every audit was clean, and nothing broke.

| workload | served | the receipts' p50; p99 | remarks |
| --- | --- | --- | --- |
| results.json | all | 5.1; **42** | The results took 9.2 and **62** ms. Most seconds had a p99 of 8 to 13, but fsyncs were slow for 20 s, and one second had 411. It has no overspending, which [bug 3000](../bugs/README.md) would slow. |
| many-chains.json: 32 chains | all | 4.5; 13 | Away from its faults, p99 was 10.5. A killed leader left a gap of 33 ms, and a silent one 161. |
| slow.json | all | 4.5; 52 | The lead moved four times. Once settled, p99 was 8 to 13 in seven faults. It was **31, 42, 41 and 82** after a distant leader, a starved leader, a distant follower and a distant gateway. |
| double.json: 80,000 | **92%** | 22; 717 | fsync's p99 was 55 ms. |
| the same at 100,000 | **79%** | 58; 1,475 | It was 88 ms. |
| overload.json: 20 s of 100,000 | 89% | 19; 1,110 | The first 11 s of the flood had a p99 of 23 to 53. From 1 s after it, all was served. |

## The disk is the limit above 40,000

Runs of 8 and 10 s had served all of 100,000 a second, which misled us. In whole runs of double.json, the device took 700 to 900 MB/s for 10 to 25 s. Then it took only
300 to 500 for as long, and requests were refused. The nodes need about 790 MB/s at 80,000 a second, and 400 at 40,000. So **the full load is close to this disk's lower rate too**, which may explain
the stretches of slow fsyncs above, and [the earlier run that missed](cost-of-the-new-path.md). We cannot see whether the host throttles us, or has other tenants.

We tried `CarryBytes: 32 << 10` in the sequencer's `openlog.go`, so that a large group is written once. The runs took turns, on `6bec9d2a`.

| | served | the receipts' p50; p99 | the sequencers' MB/s | stolen |
| --- | --- | --- | --- | --- |
| as it is | 89%; 88% | 33, 76; 1,024, 1,503 | 313; 270 | 8.2; 9.5 |
| at most 32 KiB carried | 95%; 85%; 86% | 63, 210, 49; 932, 1,200, 1,315 | 250; 197; 232 | 8.3; 10.2; 4.5 |
| as it is, with all data in memory | all | 8.8; 28.5 | 447 | 0.2 |

None of the runs on disk counts for latency. Writing once still needs more than the lower rate, and it doubles the commit on a slow disk, so we left the constant.
**Even with no disk, 80,000 a second miss 15 ms.**
