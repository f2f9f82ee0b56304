# Memory that the host has taken back

On a virtual machine whose host takes back free memory, the first touch of a page is very slow, and that delayed
receipts and failed tests. We call such memory *cold*, and we made the nodes touch their memory before they needed it.
[runtime-settings.md](runtime-settings.md) later removed that touching, apart from the log's page cache and the load
generator.

## The problem

`make test` failed twice, and each time four end-to-end tests stalled in the same half minute. On that machine,
steady.json had a p99 of 157 to 858 ms in its worst 10 s, where it used to have under 13 ms. The worst window was nearly
always the first.

## How we knew

The virtual machine hands its free memory back to its host within seconds. The first touch of such memory then costs 5
to 30 core-seconds a gibibyte. One thread can touch 60 to 200 MB/s, eight threads 455 MB/s, and all 32 about 970 MB/s.
Memory that was freed a moment ago is still warm, so a second run often passed. To make *all* new memory cold, we ran a
process beside each run that took small pages until they came slowly, and then held them.

A profile of the whole machine from second 5 to 17 of steady.json (`perf record -a -g -e cpu-clock`) then showed **ten
cores** busy with first touches:

| where | cores | why it hurt |
| --- | --- | --- |
| touching ahead of the heaps | 2.7 | The touching stayed a second of allocation ahead, which took longer than a second. **The same goroutine starts collections**, so they came late, and the heaps overran what was touched |
| huge pages on the hot path | 1.0 | 10 to 25 ms each |
| the logs' page cache | 3.2 | 2.0 of them in the replicas' writers, just before the fsync |
| the heaps of chains, settlement and oracles | 3.1 | They all grow in the same ten seconds |

## Under load

These runs are steady.json shortened to 36 s, with all new memory cold. Each figure is one run, and the runs with 819,
36 and 25 ms were profiled. The host withheld 3 to 7 cores at times. So the table shows only a direction, and
[the comparison](#old-against-new) follows below.

| change | p99 of the worst 10 s, ms | fsync at p50, ms |
| --- | --- | --- |
| `4b15a68` | 819 | 1.22 |
| Touch in slices of 100 ms, up to where the next collection will come, and **collect early** if the heap is about to outrun that | 36 | 0.93 |
| A replica's log asks for its next 8 MiB of page cache in the background | 25, and on the next seed **325** | 0.57 |
| If the chains' gas limits allow some 30,000 requests a second, **every role touches its working memory at its start** | 21, and under 11 in the first 12 s | 0.75 |

We expect an early garbage collection to be far cheaper than the seconds that it takes to touch half a gibibyte for
garbage, but we did not time one.

**What failed.** With those changes, failover.json had a gap of 1.6 s and **broke 250 promises**, whose penalties were
paid. The leader was paused while a restarted follower was still some seconds behind. That follower had taken 4.4 s to
load its checkpoint and 4.1 s to reach its recovery barrier, both limited by one thread's 100 MB/s of first touches.
Touching ahead cannot help when it is no faster than the thread that it should help. So we let up to four threads touch
memory when a node starts, and as many threads populate the log's page cache. On the next seed, shortened to 50 s, those
steps took 2.7 and 2.1 s, the gap was 270 ms and no promise broke. But **38 of that run's 50 seconds had a p99 over
15 ms**, with up to 6.7 cores withheld by the host. On that seed `4b15a68` broke no promise either. It had 39 such
seconds, and 2,441 ms in its worst 10 s, against 228 ms for the new code.

| not built | why |
| --- | --- |
| `O_DIRECT`, so no page cache | A returning follower's reads would go to the device, [on the leader's loop](disk.md), and so would a restart's |
| Drop the other logs' cache sooner | It would save about one core, which is not on the hot path; their readers would go to the device |
| Touch at the start whatever the gas limits | The demo would hold about 9 GiB |

**The cost.** A network that is sized for the target load holds 9 GiB from its start, where it used to hold 3 GiB until
the load came. On a machine with cold memory, touching that much takes half a minute and most of the cores, and nodes
that had no load yet stalled for up to 0.44 s. The load generator now touches 2.5 GiB first, instead of 2 GiB. A smaller
network touches no memory until it needs it, so it holds less than before.

## Old against new

The old and the new code ran all of steady.json alternately. The machine's memory was left as it was, partly warm from
the previous run.

| seeds 1, 2, 3 | worst 10 s, ms | the slowest of the first 12 seconds, ms | the nodes' cores |
| --- | --- | --- | --- |
| `4b15a68` | 48, 54, 10.9 | 109, 74, 90 | 10.1, 9.9, 9.9 |
| `cbd2a79` | 21.5, 9.9, 19.7 | all under 15 | 9.8, 9.7, 9.4 |

On seed 3, **the old code has the better window**. The new code's two misses are the machine's
[own periodic stall](soak.md#a-stall-every-two-minutes). On seed 3 that stall hit the old code before its measured
phase, and so it may explain the old code's 90 ms.

**What is left.** The burst from a backlog can still [outrun the touching](runs/final.md#every-failure-seen) on a leader
(failure 32). The new measure of the heap's size leaves out the free gaps in the heap, which the old measure counted,
and a large buffer may fit none of those gaps. That may be part of the cause, but we have not run that fault on the old
code.

## In the tests

The end-to-end tests run eight networks at once under the race detector, which needs several bytes for each byte of
heap. Each node let 128 to 768 MB of garbage pile up before a collection. At a test's light load a node never reached
that amount, so its heap only grew. Under the detector, the nodes now leave the timing of collections to Go. No test's
limit, timing, workload or seed changed, and neither did the number of tests that run at once. But `heap.Tend`, the
function that then timed collections and touched pages, no longer runs under the detector.

| `go test -race ./e2e/...`, one run each | peak memory, GiB | idle cores, at the least |
| --- | --- | --- |
| all new memory cold: `4b15a68` | 20 | 0.8 |
| now | 10 | about 12 |
| twelve cores taken by busy loops: `4b15a68` | 20 | under 3 for 26 s |
| now | 9 | under 3 for 2 s |

The busy loops probably misled the process that holds the warm memory, because it stopped at 1.6 GB instead of 15 GB. So
**we have not tried cold memory and a shortage of cores at once**.

**All four runs passed.** So we reproduced a saturated machine, but not the failure itself. During the second failure
the host also withheld up to 14 cores, and a host that withholds enough can still fail these tests.
