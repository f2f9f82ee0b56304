# The figures of the first version

This file was the page on performance up to `670e5d2`, and describes the first version only. That version met the target
for latency in some short runs on one quiet machine, and missed it in most soaks and on separate machines. The current
figures are in [the page on performance](../../docs/performance.md).

**The target is 40,000 receipts a second with a p99 under 15 ms in every 10 s window.** One machine met the target in
runs of a minute while its host left it alone, but **in only one of three runs of the last commit**. **The half-hour
soak missed the target in its last six runs, and separate machines missed it in their last eleven.**

    keelhaul bench --workload workloads/NAME.json --dir D --seed N --report R

For separate machines, see [bench.md](../../docs/bench.md). Unless the text says otherwise, every run here had a clean
audit and broke no promise, and three figures in a row are for seeds 1, 2 and 3. "Worst 10 s" is the p99 of the worst
10 s window. All machines were virtual, and their hosts at times withheld many cores, which the bench reports as stolen
CPU. **A** is a 32-core machine with AVX-512 IFMA, and **B** is one with AVX2 only. Each has one disk of 300 to
450 MB/s.

The commits differ as follows, newest first:

- `cbd2a79` is the last change to the nodes. It [waits less for new memory](../cold.md) than `4b15a68`.
- The latter commit adds [striped connections](../braids.md) to `5c51ec9`, and
  [resends fewer frames](../resends.md#late-is-not-lost) to a slow leader.
- `5c51ec9` differs from `b18effb` only [when a gateway sends frames again](../resends.md).
- That earlier commit differs from `fffbab0` mainly in
  [how a follower catches up](../catching-up.md#a-window-too-small).
- Earlier commits lack the work on [garbage collections and time slices](../slack.md).

## steady.json on one machine

| | p50, ms | p99, ms | worst 10 s, ms | the nodes' cores | their memory |
| --- | --- | --- | --- | --- | --- |
| A, at `596e817` | 3.1, 3.5, 3.5 | 4.3, 7.6, 6.2 | 4.6, 8.8, 7.8 | 8.1, 8.8, 8.7 | 9.5 to 9.7 GiB |
| A on a slow day, at `0a3b4de` | 6.5, 6.4, 6.6 | 14.0, 13.4, 13.9 | **16.0**, 14.7, 14.6 | 11.8, 11.8, 11.9 | 9.4 to 9.6 GiB |
| A on a slow day, at `9e93ca2` | 6.0, 6.0, 5.7 | 12.6, 11.9, 10.3 | 13.5, 13.0, 10.9 | 11.4, 11.3, 11.6 | 9.6 to 9.9 GiB |
| A, at `b18effb` | 3.9, 4.0, 3.8 | 8.5, 8.3, 7.0 | **16.0**, 9.8, 8.3 | 9.2, 9.2, 9.1 | 9.5 to 9.7 GiB |
| A, at `5c51ec9` | 4.0, 3.9, 4.0 | 7.5, 7.7, 7.6 | 9.9, **34**, 8.6 | 9.5, 9.1, 9.3 | 9.5 to 9.6 GiB |
| A, at `4b15a68`, with slow memory. In the first, **which does not count**, the machine was suspended | 10.7, 7.8, 4.9 | **4,719**, **392**, **62** | **8,684**, **578**, **164** | 6.3, 10.2, 10.1 | 9.5 to 9.9 GiB |
| the same again | 5.6, 6.1, 6.6 | **171**, **55**, **388** | **340**, **157**, **858** | 10.5, 10.5, 10.2 | 9.8 to 10.0 GiB |
| A some hours later, at `4b15a68` | 4.8, 4.4, 4.4 | 11.0, 10.2, 8.5 | **48**, **54**, 10.9 | 10.1, 9.9, 9.9 | 9.6 to 9.8 GiB |
| **A at `cbd2a79`**, run alternately with those | 4.9, 4.3, 4.4 | 10.6, 8.6, 10.5 | **21.5**, 9.9, **19.7** | 9.8, 9.7, 9.4 | 9.8 to 9.9 GiB |
| B, at `5c51ec9` | 5.5, 5.4, 5.3 | 11.1, 9.4, 8.7 | 12.6, 9.8, 9.5 | | |
| B, at `b18effb` | 7.9, 7.1, 5.2 | **20.7**, 14.9, 8.5 | **26**, **16.2**, 8.8 | 12.3, 12.4, 12.6 | 9.7 GiB |
| B, the [baseline](baseline.md), run alternately with those | 63, 42, 22 | 446, 292, 78 | 553, 378, 84 | 18.0, 17.3, 17.7 | 7.4 to 8.0 GiB |
| B on a busy host, at `fffbab0`, seeds 31 to 34 | 6.4, 8.1, 6.6, 9.1 | 11.7, **26**, 12.6, **29** | 12.3, **33**, 14.1, **37** | 12.4 to 12.9 | 9.5 to 9.8 GiB |

At `cbd2a79`, four seconds out of 198 had a p99 over 15 ms. Both windows that missed the target contain A's
[stall of every two minutes](../soak.md#a-stall-every-two-minutes), and the run that met the target did not meet that
stall.

[The suspension](../soak.md#a-machine-that-is-suspended) broke 5,914 promises. After the suspension, A took 3 to 11 s to
touch a new gibibyte, and the slowest seconds were those in which the heaps grow. In one pair of short runs, `5c51ec9`
had 276 ms and `4b15a68` had 440 ms. Before the suspension, `4b15a68` had 7.5, 6.7 and 11.0 ms in the three windows of
its check that had no fault.

On its slow days, A lost little time to its host, but the same code took 40% more CPU, and a loop over memory took up to
three times as long. In B's misses, 4 to 8 cores were stolen, and in A's run with 16.0 ms, 4 cores were stolen. We did
not trace A's 34 ms, in which under half of one core was stolen, but that machine's
[disk slowed down by itself](../soak.md#a-disk-that-slows-down) at times. The median time to the seal was 1,671 to
1,675 ms. The load generator took 3 to 4 more cores. Its own delay is part of every figure, and is also reported
separately.

**hot-blocks.json.** On A at `5c51ec9`, the p99 was 6.1, 7.3 and 9.4 ms. For the refusals alone it was 5.5, 6.6 and
6.9 ms, and in the worst windows 7.5, 9.1 and 11.9 ms. On B, the p99 was **72**, 8.3 and 8.1 ms, for the refusals
**30**, 8.1 and 8.0 ms, and in the worst windows **97**, 8.7 and 8.3 ms. B's first run lost 13 cores to its host. At
`4b15a68`, on A with slow memory, the worst windows had **662, 596 and 860** ms. At `cbd2a79`, the p99 was 7.6, 9.0 and
10.1 ms, and 8.2, 9.0 and 11.7 ms for the refusals alone. The worst windows, each of which contained the machine's
stall, had **20.1**, 13.5 and **18.2** ms.

**double.json**, at 80,000 requests a second. On A at `596e817`, all requests were served with 15 cores, but the worst
windows had **30, 36 and 20 ms**. One run at `71e02e2` had 7.9 ms, with 12.7 cores for the same work, and we have not
shown whether the machine or the code made that difference. B is short of cores at that rate. It had **48 and 1,018 ms**
in two runs, the second with 0.9% refused. B also had **94** ms at `0a3b4de`, **35** ms at `9e93ca2` and **138** ms at
`5c51ec9`. A with slow memory had **852** ms at `4b15a68`, and **126** ms at `cbd2a79`, where all requests were served
on 14.2 cores. Six runs at `b18effb` had **65 to 1,671** ms. In the worst of those, with 7.6 cores stolen, there was no
receipt for 1.6 s, and **578 promises broke with no injected fault**. Their penalties were paid, and we did not keep the
logs.

**On a machine that is starved of cores**, none of this holds. [One series on B](final.md#every-failure-seen), at
`596e817`, lost 4 to 21 cores to its host, and had medians of 23 ms and far more.

## soak.json

| on A | p50, ms | p99, ms | worst 10 s, ms | seconds under 15 ms |
| --- | --- | --- | --- | --- |
| `2e09dcf`, seed 2 | 6.9 | **24.9** | **58** | 1,180 of 1,800 |
| `1d26c9f`, seed 1 | 4.8 | **27.4** | **66** | 1,295 |
| `596e817`, seed 2, with old files dropped from the page cache by a script | 4.7 | 9.5 | 12.9 | 1,756 |
| `814e903`, where the nodes drop them, seed 1 | 4.7 | 9.3 | 13.1 | 1,784 |
| `0a3b4de`, seed 2 | 4.7 | 11.3 | **16.5** | 1,712 |
| `0a3b4de`, seed 3, with up to 6.5 cores stolen | 6.2 | **17.4** | **30.6** | 1,210 |
| `fffbab0`, seed 1 | 5.1 | 10.4 | 14.0 | 1,779 |
| `9e93ca2`, seed 2, with up to 9.6 cores stolen, and 2.1 on average | 5.4 | **22.0** | **30.9** | 1,130 |
| `9e93ca2`, seed 3, with up to 4.1 stolen, and a compiler on two cores for a minute | 5.6 | 11.3 | **17.3** | 1,743 |
| `b18effb`, seed 1, on [a disk that slowed down](../soak.md#a-disk-that-slows-down) | 3.8 | **21.3** | **723** | 1,618 of 1,806 |
| `b18effb`, seed 2, likewise, and with up to 8.1 cores stolen | 4.0 | **52** | **909** | 1,530 of 1,806 |
| `4b15a68`, seed 1, likewise, and with up to 9.9 cores stolen | 5.8 | **56** | **834** | 1,239 of 1,806 |
| `cbd2a79`, seed 1, likewise, and with up to 6.8 cores stolen | 4.8 | **117** | **741** | 1,413 of 1,806 |

Each run made about 72.1 million promises, and left no request unanswered. Only the last run broke any promises: **591,
when its disk stalled for 0.54 s**. Their penalties were paid. Only the last four runs refused any requests: 434,
14,651, 53,249 and 13,693. In the last seven runs, the nodes took 8.9 to 11.3 cores and under 16 GiB, beside some 23 GiB
of page cache. In the first two runs, the machine [slowed down by itself](../soak.md) once the nodes' files had filled
35 GiB of the page cache.

| largest node | sequencer | chain | settlement | oracle | gateway |
| --- | --- | --- | --- | --- | --- |
| memory, MiB | 2,882 | 629 | 382 | 345 | 1,071 |
| disk, MiB | 5,019 | 2,799 | 3,066 | 2,861 | 0 |
| ready after a wipe, after an earlier soak (`759ca0e`), without load | 24 s | 5 s | 33 s | 32 s | |

## Faults

| failover.json, 44,000 a second, on A at `5c51ec9` | a kill | the pause | the isolation | the cut from the chains |
| --- | --- | --- | --- | --- |
| gap, ms | 20 to 26 | 263, 258, 257 | 258, 261, 261 | 4 to 10 |
| the same at the baseline, on B | 81 to 265 | 439, 387, 398 | 422, 267, 259 | |
| until p99 is under 15 ms, s | 0.03 to 0.97 | 1.0 | 1.15 | 0.3 |

About 108,000 promises were open at the first kill, and every request got its receipt. Of the seconds that were not near
a fault, **one in the three runs had a p99 over 15 ms**. That second had 18 ms, and came as the isolated leader
returned. On B the recoveries were the same, but **9, 3 and 0** such seconds were over the target, at up to 57 ms. When
`5ba90d7` and `b18effb` ran alternately on B, each **missed the limit of 2 s for recovery** on seed 1, with 12 and 6
cores stolen. On the other seeds, both recovered within 1.15 s.

At `4b15a68`, on A with slow memory, the gaps were 21 to 266 ms and no promise broke. But **five recoveries out of 18
took 3 to 7 s**, and a third of all seconds were over 15 ms. At `cbd2a79`, a kill caused a gap of 22 to 43 ms, and the
pause or the isolation at most 264 ms. All 18 recoveries took at most 1.15 s, and no promise broke. But **1, 5 and 3**
seconds that were not near a fault were over 15 ms. One in each run came at the machine's stall, and the others had up
to 21 ms. [Shorter timeouts](../cutoff.md) need only two settings.

**lag.json** ran on B at `5c51ec9`, with seed 1. The lag of 4 s broke 5,166 legs on the chain Quay. All of them were
promised as the lag began, and their penalties were paid within 0.9 s of their seals (2.7 s in an earlier run). The
halted chain broke 13,137, which were paid at their deadlines. The lag of 250 ms broke none.

**disks.json** ran under the same conditions. No fault of a single node caused a gap over 52 ms. When all three
sequencers were killed, service resumed after 7.6 s (11.4 s at `1d26c9f`), and 344 promises broke and were paid.
[Rebuilding a sequencer](../catching-up.md) took 8 s on separate machines at `4b15a68`. A restart on its own disk took
up to 18 s, or **30 s when the follower from which it was copying lost power**.

**overload.json** offers 100,000 requests a second. At `5c51ec9`, B refused 2.8% of them, with a p99 of 162 ms. At
`9e93ca2`, B served all, with a p99 of 71 ms. At `2e09dcf`, on A with the three sequencers confined to two cores in all,
about half were served. Refusals there had a p50 under 1 ms and a p99 of 8, 9 and 29 ms. In one run on separate
machines, with disks limited to 24 MiB/s, 40,000 a second were served. In both of those setups, the requests of the
first three seconds waited up to 3 or 4 s. There was no election, and no node exceeded 1.5 GiB.

## Separate machines

These runs used 8-core machines: one for each sequencer and gateway, three for the other nodes, and two to eight for the
load. An fsync took 0.35 to 1.2 ms at the median, and a disk wrote 270 to 510 MB/s. The network goes through tunnels
that use the machines' own cores. A receipt needs three round trips, and the table gives the round trip of a bare TCP
echo that ran beside the load.

| steady.json | round trip, ms: p50; p99 | p50, ms | p99, ms | worst 10 s, ms |
| --- | --- | --- | --- | --- |
| `25cfd4f`, two gateways | 1.0 to 1.2; 3.4 to 4.0 | 6.9, 7.0, 7.5 | 13.7, 14.4, 14.2 | **17.5**, **17.3**, **39** |
| `fe49e04`, four gateways | 0.9 to 1.0; 2.0 to 2.7 | 6.0, 6.2, 6.4 | 10.1, 11.0, 12.2 | 12.2, **21.7**, 14.1 |
| `596e817`, four gateways, two of which lost about a core throughout | 1.4 to 1.6; 5.1 to 5.6 | 7.6, 8.6, 7.5 | **46**, **54**, **21** | **59**, **79**, **25** |
| `0a3b4de`, four gateways | 1.6 to 4.9; 4.4 to 13.6 | 14.2, 14.6, 16.6 | **29**, **28**, **31** | **37**, **32**, **33** |
| the same | 1.9 to 2.6; 5.0 to 7.9 | 9.9, 10.5, 27.9 | **44**, **20**, **66** | **58**, **24**, **72** |
| that row's machines, with three gateways, and the roles moved to those that had lost least | 1.6 to 2.1; 4.5 to 6.7 | 11.1, 9.7, 10.6 | **645**, **891**, **21** | **834**, **1,475**, **22** |
| `0a3b4de`, four gateways | 2.1 to 2.8; 5.3 to 7.5 | 8.4, 10.3, 13.4 | 13.9, **35**, **29** | 14.8, **46**, **31** |
| `fffbab0`, four gateways | 1.7; 5.5 to 8.7 | 6.8, 8.4, 7.9 | **15.8**, **39**, **15.5** | **18.6**, **45**, **17.5** |
| those machines, with three gateways, and the roles moved | 1.5 to 3.2; 6.4 to 13.6 | 7.9, 7.8, 9.3 | **18.6**, **17.0**, **27** | **22**, **19**, **36** |
| `9e93ca2`, four gateways, seed 1 | 3.0; 11.6 | 15.6 | **41** | **59** |
| `06d457e`, four gateways, seed 1. With each generator on its gateway's machine, p99 was the same | 2.0; 5.9 | 11.5 | **23** | **25** |
| `b18effb`, four gateways; in each run some machine lost 1.5 to 2 cores | 1.2; 2.7 to 5.0 | 10.6, 8.6, 9.3 | **37**, **23**, **29** | **58**, **31**, **41** |

At `0a3b4de`, the worst machine of each set lost about a core to its host. We did not trace the 645 and 891 ms, which
were not spent in replication or the fsync. On the twelve machines of an earlier [check](final.md), which lost far less,
the same commit had a p99 of 13.3 ms over 230 s, faults included.

A build with probes, from just before `fffbab0`, had a p99 of 13.0 ms on the machines of that commit's rows. The other
rows come from other sets of machines. Of eleven earlier runs, three stayed under 15 ms in every window, and of five
trials at `71e02e2`, two did. The two trials that limited each process to four cores were among the misses.

**Distance between replicas.** These runs took 25 s each, on the machines of the row for `596e817`. The network's own
round trip was already near 2 ms, so asking for that round trip added no delay. A receipt pays for the round trip
between replicas once.

| round trip asked for | replication at p50, ms | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 2 ms | 2.0, 2.2, 2.0 | 7.7, 8.2, 6.6 | 16.0, 17.4, 13.4 |
| 10 ms | 9.2, 10.9, 9.2 | 15.5, 18.1, 16.2 | 27.9, 38.0, 29.6 |

On a test network, `POST /fault` with `{"delay":"sequencer","ms":N}` adds such a delay in each direction, but its timers
overshoot by about a millisecond.

**Latency against load.** These runs used `--rate N` and steady.json's traffic for 20 to 60 s. Each point is one run,
except that the point with eight gateways is the middle one of three runs. These figures and the table below are from
`2e09dcf` and earlier commits.

![p99 against rate, for 1 to 16 gateways](first-scaling.svg)

The highest rate that stayed under 15 ms was 20,000 a second with one gateway, 40,000 with two and 60,000 with four.
Eight gateways missed the target at 80,000 (15.3, 22.0 and 33.7 ms), and sixteen missed it at 120,000. At `71e02e2`, on
machines with a longer round trip (1.3 to 2.2 ms), **no rate met the target**. 60,000 came nearest, at 16.6 ms with four
gateways and 16.9 ms with eight, and one gateway had 45 ms at 20,000. We did not try sixteen gateways below 120,000.

**200,000 requests a second, for 30 million accounts on 100,000 connections, were all served for 20 s, with a p50 of
28 ms and a p99 of 150 ms.** That run had `checkpoint_mib = 16384`. Beyond 60,000 a second, the time goes on replication
and on the links to the leader, and not on the leader's cores. [Ordering digests](../bodies.md) did not fix that.

| the busiest node: cores; MB/s out, in, to disk | gateway | sequencer | chain | settlement |
| --- | --- | --- | --- | --- |
| 20,000, 1 gateway | 1.6; 55, 34 | 0.9; 41, 14, 17 | 0.2; 5 to disk | 0.2; 7 to disk |
| 40,000, 1 | 2.5; 111, 68 | 1.3; 81, 28, 38 | 0.3; 9 | 0.2; 13 |
| 60,000, 2 | 2.2; 89, 54 | 1.6; 121, 42, 62 | 0.5; 14 | 0.2; 20 |
| 80,000, 4 | 1.9; 66, 40 | 1.7; 160, 56, 85 | 0.6; 19 | 0.3; 27 |
| 80,000, 8 | 1.6; 47, 29 | 2.0; 160, 57, 88 | 0.8; 19 | 0.4; 26 |
| 120,000, 16 | 1.5; 52, 32 | 2.6; 241, 85, 131 | 0.9; 29 | 0.5; 41 |
| 200,000, 16 | 2.1; 90, 53 | 3.1; 409, 140, 138 | 1.6; 48 | 0.9; 64 |

## Sizing a network

For each 40,000 requests a second of this mix, the first version needed the following:

- **Gateways:** one for each 10,000 to 20,000 requests a second, with 4 cores and 2 GiB. A receipt is larger than its
  request, so the outgoing link fills first.
- **Sequencers:** 4 cores, 4 GiB of memory, 6 GiB of disk that can write 70 MB/s and still fsync quickly, and 80 MB/s of
  outgoing bandwidth. Keep the sequencers within 2 ms of each other, with 100 MB/s between any two for catching up.
  Above 40,000 a second, raise `checkpoint_mib`, the memory and the disk in proportion.
- **Chains, settlement and oracles:** 1 core and 1 GiB each, and `retain_mib` of disk plus a fifth. Without AVX-512,
  chains take nearly twice the CPU.
- On a machine with eight cores or more, the nodes [touch their working memory when they start](../cold.md) if the
  network's gas limits add up to 7.5 billion a second. A sequencer touches 1.25 GiB, a gateway 1 GiB and each other node
  0.25 GiB.
- Cores and memory that are not shared with other tenants matter more than any of this.

The journal describes the bottlenecks in the order in which we met them: [batching](../batching.md),
[cryptography](../lanes.md), [the runtime](../runtime.md), [cold memory](../cold.md), [the book](../book.md),
[the disk](../disk.md), [reusing files](../reuse.md), [the soak](../soak.md), [slack](../slack.md),
[digests instead of bodies](../bodies.md) and [striped connections](../braids.md).
