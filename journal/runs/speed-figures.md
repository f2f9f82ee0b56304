# The figures after the hot path was rewritten

This file has every final run of the work described in [wait-once.md](../wait-once.md),
[log-has-the-disk.md](../log-has-the-disk.md), [chain-work.md](../chain-work.md), [lanes.md](../lanes.md) and
[runtime-settings.md](../runtime-settings.md). The work met its aims for memory, for bytes written and for the soak. It
missed its aims for latency against the floor, for cores and for double the load.

"The result" is commit `3b1831c`, and `670e5d2` is the first version. The *floor* is a program that moves the same bytes
along the same path, and does no other work.

| | wanted | `670e5d2` | the result | |
| --- | --- | --- | --- | --- |
| p50 over the floor's, one machine | 2 | 3.3 | 2.8 | **missed** |
| p99 over the floor's, one machine | 1.75 | 3.2 | 2.8 | **missed** |
| p50 and p99 over the floor's, [separate machines](../scale.md) | 1.3 and 1.5 | not run again | 1.29 and 1.55 | p99 **missed** |
| the nodes' cores, over those of `670e5d2` | 0.7 | 1 | 0.79 | **missed** |
| the nodes' memory | 5 GiB | 9.9 | 4.5 | met |
| bytes written for each receipt | 4,400 | 5,214 | 4,294 | met |
| double.json, p99 | 15 ms | 79 | 26 | **missed** |
| soak.json, p99 | 15 ms | not run again | 11.5 | met |

## Three versions, run alternately

The machine was a 32-core AMD EPYC with AVX2 but no AVX-512, whose host does not take memory back. Each round ran in the
order of the table. In round 1 the host withheld up to 12 cores. Every run served all requests, broke no promise and had
a clean audit.

| rounds 1, 2, 3 | seeds | p50, ms | p99, ms | worst 10 s | the nodes' cores | MiB | bytes a receipt |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the floor at 40,000 | | 5.59, 1.91, 1.92 | 17.8, 3.5, 3.5 | 20.0, 3.6, 3.6 | | | |
| steady.json, the result | 744507376, 207790104, 672594012 | 6.56, 5.36, 5.02 | 22.1, 9.9, 9.7 | 26.8, 10.1, 10.5 | 10.9, 10.3, 10.0 | 4,614, 4,562, 4,571 | 4,297, 4,283, 4,294 |
| steady.json, `670e5d2` | 948259263, 936945254, 765560381 | 20.8, 6.27, 5.68 | 79.6, 11.2, 9.6 | 105, 12.0, 10.3 | 12.0, 13.1, 13.1 | 10,111, 10,039, 10,229 | 5,072, 5,224, 5,214 |
| steady.json, the baseline `17f9d05` | 876868159, 732036393, 652870665 | 30.6, 23.7, 19.8 | 126, 86, 69 | 196, 116, 75 | 17.2, 17.7, 17.7 | 7,833, 7,626, 7,591 | not reported |
| the floor at 80,000 | | 2.71, 2.39, 2.19 | 6.3, 4.9, 4.4 | 6.7, 5.2, 4.5 | | | |
| double.json, the result | 460707234, 80649344, 985868357 | 21.6, 10.9, 12.5 | 72.4, 21.7, 25.7 | 119, 24.3, 28.2 | 15.4, 16.0, 16.0 | 7,312, 7,259, 7,109 | 4,194, 4,207, 4,185 |
| double.json, `670e5d2` | 424358169, 973010013, 172896405 | 60.3, 18.6, 25.9 | 256, 41.1, 78.6 | 337, 45.2, 112 | 17.5, 18.1, 17.5 | 15,752, 15,878, 15,888 | 5,192, 5,271, 5,218 |

In the two quiet rounds of steady.json, the median fell by only 12 to 15%, and **the p99 did not clearly fall at all**.

**The ratio to the floor depends on the processor**, because the floor does no computation. We did the work on a machine
with AVX-512 (Zen 5). There, short runs before the last changes had a median of 2.3 to 2.7 ms, against the floor's 1.2
to 1.9 ms, and took 7.2 cores, against 9.9 before the work. That machine was not available for the final runs. The soak
below, on a Xeon with AVX-512, had 2.0 times the floor's median and 1.3 times the floor's p99.

## Why the ratios are missed

- **Recovering senders is slow without AVX-512.** On the EPYC a request waited 0.8 ms for that step, and gateways and
  chains took 6.4 cores, against 3.3 on the Zen 5. We rewrote the AVX2 formulas, which now take 1.6 times their
  [roofline](../lanes.md). That halves the time for a pass of three or four signatures, but whole runs show no gain
  beyond their noise.
- **The leader's event loop is busy.** On the Xeon the loop is busy 72% of the time at 40,000 requests a second, so each
  message has to wait for it. The loop spends 0.21 cores on proposing, 0.18 on deciding, 0.14 on sending legs and 0.07
  on cleanup. Longer intervals between entries and between a gateway's poll rounds
  [gained nothing](../runtime-settings.md), and neither did [shorter intervals](../scale.md).

## Why double.json is missed

At 80,000 requests a second, the leader's event loop is busy for 70 to 80% of the time. The load generator and the nodes
together take 20 of the 32 virtual cores. A trial build on the Xeon took time stamps at each step of an entry. No single
step is the bottleneck, but every wait for an event loop grows:

| ms after the leader sends an entry | p50 | p99 |
| --- | --- | --- |
| the first follower has read it | 0.7 | 8.5 |
| that follower has synced it | 2.4 | 18.1 |
| that follower has sent its acknowledgement | 2.9 | 26.4 |
| the leader's event loop has the acknowledgement | 4.2 | 31.0 |
| the leader has applied the entry | 5.7 | 48.6 |

We tried the following remedies on the Xeon, each by itself, in runs of 14 to 17 s. That machine's speed varies much:
the unchanged code had a p50 of 10 to 22 ms and a p99 of 27 to 199 ms.

| remedy | p50, ms | p99, ms | verdict |
| --- | --- | --- | --- |
| All data in memory, to rule out the disk | 7.1 | 39 | The disk, at 350 MB/s, is about half of the median. Without it the target is still missed. |
| The sequencers' loop on a goroutine of its own | 10.2, 15.4, 13.2, 16.0 | 38, 254, 53, 128 | No gain. |
| Four times the garbage between collections | 16.5, 13.4, 21.6 | 130, 110, 184 | No gain, and 4.4 GiB more. |
| One connection between replicas | 13.5 | 97 | No gain. |
| Reno in place of BBR between nodes | 17.2, 15.9 | 90, 85 | Within the range. |
| Apply up to 1 MiB of entries in a burst, not 128 KiB | 42.8, 23.7 | 227, 79 | Worse: long bursts hold up acknowledgements. |
| Apply up to 32 KiB | 14.9, 14.5 | 119, 81 | No gain. |
| The same, with entries of at most 48 KiB and 64 in flight | 30.3, 24.1 | 156, 111 | Worse: more entries cost more messages. |

**Wrong guesses.** In four runs the p99 of replication was near 48 ms. That looked like TCP's delayed acknowledgement,
and then like BBR's probing. The time stamps showed neither.

**Not built.** Parsing an entry while it is being synced would take 0.06 cores off the leader's event loop, and sending
legs from another thread would take off 0.14 cores. The second change would bring back a wake-up that
[we removed](../wait-once.md) for the sake of latency at 40,000 a second.

## The soak

We ran soak.json once, with seed 373728540, on a 32-core Xeon whose host takes back free memory. All 72,005,003 requests
got receipts. No promise broke, there was no election, and the audit was clean.

| | p50, ms | p99, ms | worst 10 s, ms |
| --- | --- | --- | --- |
| the floor, 30 s before | 2.34 | 9.75 | 10.8 |
| the soak | 4.33 | 11.5 | **85.8** |
| the floor, 30 s after | 1.99 | 8.06 | 9.3 |

The slowest second of every other minute had a p99 of 58 to 157 ms. That matches the period of the
[stall that this kind of machine has by itself](../soak.md#a-stall-every-two-minutes), and the floor's short runs met no
such stall. In the minutes between, the slowest second had a p99 of 14 to 61 ms. The longest gap between receipts was
113 ms.

The nodes took 9.3 cores. Their peak memory added up to **6.7 GiB**. That is more than in a run of one minute, because
the accounts and the chains' indexes fill up. The largest sequencer had 898 MiB, the largest chain 403, settlement
member 295, gateway 287 and oracle 241. On disk, a sequencer had 1,238 MiB, a chain 2,798 and an oracle 2,855. The bench
reported 5,273 MiB for a settlement member, because it counted each hard link as a separate file; that is now fixed.
Judging by the free space that the file system lost, a member took at most about 3,500 MiB.

## Restarts and failovers

restarts.json ran on the EPYC at `21a1d04`, which has the new settings for the heap. All audits were clean, and the
penalty of each broken promise was paid.

| seed | most cores withheld | own disk, ready in | empty disk | all three, ready in | broken |
| --- | --- | --- | --- | --- | --- |
| 1002926334 | 18.2 | 2.7 s | 4.2 s | 1.2 s | 97 |
| 313911576 | 15.9 | 1.4 s | 3.6 s | 1.1 s | 136 |
| 289817210 | 1.9 | 1.3 s | 4.1 s | 1.0 s | 62 |

The limits for the three times are 3 s, 6 s and 3 s. In the first run the host withheld so many cores that 402,089
requests were refused as `overloaded`, and the bench gave up on 38,851.

The result ran failover.json once (seed 556566649). A killed leader caused gaps of 25 to 31 ms, a silent leader caused
gaps of 137 and 140 ms, and no promise broke. The result also ran stalls.json once (seed 751317794). Receipts came again
within 152 ms of the end of each stall, and no promise broke.

## What removing the touching of pages costs

On the Xeon, the first use of a page is slow. We ran steady.json once with the touching and once without it, with
compilers running beside both runs. The p99 was 13.2 ms with the touching and 20.4 ms without it. A profile at 80,000
requests a second showed page faults of 16 ms on the leader's event loop. In the soak, the median second had a p99 of
12.9 ms in the first minute, and of 9 to 10 ms in the following minutes. So on such a host, a new network is slower
until its heaps have grown.

An idle network now holds 640 MiB of memory, if the shared executable is counted in each of its 17 processes, and 2 MB
of disk.
