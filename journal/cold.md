# Memory that the host has taken back

**Problem.** `make test` failed twice, each time with four end-to-end tests stalled in the same half minute. On that machine steady.json had 157 to 858 ms in its worst 10 s,
nearly always the first, where it used to have under 13.

**How we knew.** The virtual machine hands its free memory back to its host within seconds. The first touch of such memory then costs 5 to 30 core-seconds a gibibyte: one thread gets 60 to 200 MB/s, eight get 455 and all 32 about 970.
Memory that was freed a moment ago is warm, so a rerun often passed. To make *all* new memory cold, we ran a process beside each run that took small pages until they came slowly, and held them.

A profile of the whole machine from second 5 to 17 of steady.json (`perf record -a -g -e cpu-clock`) then had **ten cores** in first touches:

| where | cores | why it hurt |
| --- | --- | --- |
| touching ahead of the heaps | 2.7 | It stayed a second of allocation ahead, which took longer than a second. **The same goroutine starts collections**, so they came late, and the heaps overran what was touched |
| huge pages on the way of a request | 1.0 | 10 to 25 ms each |
| the logs' page cache | 3.2 | 2.0 of them in the replicas' writers, just before the fsync |
| the heaps of chains, settlement and oracles | 3.1 | They all grow in the same ten seconds |

## Under load

steady.json cut to 36 s, with all new memory cold. One run for each figure, those of 819, 36 and 25 ms beside the profiler, on a host that took 3 to 7 cores at times. So the table shows a direction; [the comparison](#old-against-new) is below.

| change | worst 10 s, ms | fsync at p50, ms |
| --- | --- | --- |
| `4b15a68` | 819 | 1.22 |
| Touch in slices of 100 ms, up to where the next collection will come, and **collect early** if the heap is about to outrun that | 36 | 0.93 |
| A replica's log asks for its next 8 MiB of page cache in the background | 25, and on the next seed **325** | 0.57 |
| If the chains' gas limits allow some 30,000 requests a second, **every role touches its working memory at its start** | 21, and under 11 in the first 12 s | 0.75 |

We expect an early collection to be far cheaper than the seconds that half a gibibyte of garbage takes to touch, but did not time one.

**What failed.** With that, failover.json had a gap of 1.6 s and **broke 250 promises**, which were paid. The leader was paused while a restarted follower was still some seconds behind: it had taken 4.4 s to load its checkpoint and 4.1 to reach its marker, all at one thread's 100 MB/s.
Touching ahead cannot help when it is no faster than the thread that it should help. Now up to four threads touch at a start, and as many find the log's cache. On the next seed, cut to 50 s, those steps took 2.7 and 2.1 s, the gap was 270 ms and nothing broke.
But **38 of its 50 seconds were over 15 ms**, with up to 6.7 cores stolen. `4b15a68` on that seed broke none either; it had 39 such seconds and 2,441 ms in its worst 10 s, against 228.

| not built | why |
| --- | --- |
| `O_DIRECT`, so no page cache | A returning follower's reads would go to the device, [on the leader's loop](disk.md), and so would a restart's |
| Drop the other logs' cache sooner | About one core, and off the way of a receipt; their readers would go to the device |
| Touch at the start whatever the gas limits | The demo would hold about 9 GiB |

**The cost.** A network that is sized for the target load holds 9 GiB from its start, where it held 3 until the load came. On a cold machine that takes half a minute and most of the cores, and nodes that had no load yet stood still for up to 0.44 s.
The load generator now touches 2.5 GiB first, not 2. A smaller network touches nothing until it needs to, so it holds less than before.

## Old against new

steady.json whole, alternately, with the machine's memory as it came: partly warm from the run before.

| seeds 1, 2, 3 | worst 10 s, ms | the slowest of the first 12 seconds, ms | the nodes' cores |
| --- | --- | --- | --- |
| `4b15a68` | 48, 54, 10.9 | 109, 74, 90 | 10.1, 9.9, 9.9 |
| `cbd2a79` | 21.5, 9.9, 19.7 | all under 15 | 9.8, 9.7, 9.4 |

On seed 3 **the old code has the better window**. The new code's two misses are the machine's [own stall](soak.md#a-stall-every-two-minutes), which met the old code's seed 3 before its measured phase, and so may be its 90.

**Left.** A backlog's burst can still [outrun the touching](runs/final.md#every-failure-seen) on a leader (failure 32). The new measure of the heap leaves out its free gaps, which the old one counted, and a large buffer
may fit none of them. That may be part of the cause; we have not played that fault on the old code.

## In the tests

The end-to-end tests run eight networks at once under the race detector, which needs several bytes for each byte of heap. Each node let 128 to 768 MB of garbage pile up, which at a test's light load it never reached, so it only grew.
Under the detector the nodes now leave collections to Go. No test's limit, timing, workload or seed changed, nor how many run at once; but `heap.Tend` itself no longer runs under the detector.

| `go test -race ./e2e/...`, one run each | peak memory, GiB | idle cores, at the least |
| --- | --- | --- |
| all new memory cold: `4b15a68` | 20 | 0.8 |
| now | 10 | about 12 |
| twelve cores taken by busy loops: `4b15a68` | 20 | under 3 for 26 s |
| now | 9 | under 3 for 2 s |

The busy loops probably misled the process that holds the warm memory, which stopped at 1.6 GB and not 15. So **we have not tried both hardships at once**.

**All four runs passed.** So we reproduced a saturated machine, and not the failure itself. In the second failure the host also withheld up to 14 cores, and one that withholds enough can still fail these tests.
