# Separate machines, from 40,000 to 200,000 a second

**The questions.** How near is Keelhaul to the floor on separate machines, and what stops it at higher rates? The *floor* is a program that
moves requests of the same size from client to gateway to leader, has two of three replicas fsync them, answers, and does nothing else.

| wanted | measured | |
| --- | --- | --- |
| p50 at most 1.3 times the floor's, at 40,000 a second | 1.29; later, on busy hosts, **1.7** | met narrowly, on quiet hosts |
| p99 at most 1.5 times the floor's | **1.55**; later, on busy hosts, 1.3 | **missed** |
| p99 within twice the floor's up to 160,000 | met at 40,000 and 80,000, and in one run of two at 120,000 | **missed** |
| a gateway is added and removed with nothing refused | 1,600,179 requests, and as many receipts | met |

No change to the nodes came of this. Every run of Keelhaul below had a clean audit, no broken promise, no unanswered request and no election.

## The machines

All runs are of `b6b9d89`, or of trials built on it, with steady.json's mix, on one set of 8-core virtual machines within 50 minutes. Each sequencer, gateway and load generator
had its own machine, and the chains, settlement and oracles shared three. The same machine always led. Each run had a new network, made as
[bench.md](../docs/bench.md#on-other-hosts-from-several-machines) says. The floor's figures are the medians of its generators' figures.

The machines talk through tunnels that use their own cores. *Stolen* cores are those that a machine's host withheld, on average over the run.
**The hosts were fairly quiet for the first ten minutes, and busy after that**, so compare only runs that are next to each other.

## At 40,000 a second

Four gateways and four generators; 30 s of the floor and 60 s of Keelhaul in turn. Every request got its receipt.

| in the order run | p50, ms | p99, ms | p99 of the worst 10 s, ms | cores stolen from all machines |
| --- | --- | --- | --- | --- |
| the floor | 3.74 | 6.83 | 7.6 | 1.1 |
| Keelhaul, seed 71301 | 4.88 | 12.06 | 30.5 | 1.5 |
| the floor | 4.06 | 7.80 | 9.0 | 1.3 |
| Keelhaul, seed 18028 | 5.29 | 16.89 | 21.5 | 1.4 |
| the floor | 4.10 | 9.57 | 23.0 | 1.3 |
| Keelhaul, seed 55279 | 5.26 | 10.91 | 12.3 | 1.5 |

The ratios of the medians are **1.29 for p50 and 1.55 for p99**. Two runs of three missed the brief's 15 ms in some window, and so did one of the floor's.
The nodes took 6.9 to 7.4 cores in all, and 5.0 GiB.

Keelhaul's median is 1.2 ms above the floor's. These stages, which the floor lacks or does more cheaply, add up to about 0.8 ms of that:

| stage | p50, ms | p99, ms |
| --- | --- | --- |
| decoding and replying, on the gateway | 0.08 | 0.5 to 0.8 |
| the leader's queue, where frames gather for an entry | 0.41 to 0.44 | 1.0 to 1.1 |
| admission and signing | 0.25 to 0.29 | 0.8 to 1.5 |
| for comparison: replication, with its fsync of 0.25 ms | 1.3 to 1.5 | 2.9 to 5.6 |
| for comparison: from the gateway to the leader and back, which includes the leader's stages | 3.4 to 3.9 | 8.6 to 15.5 |

We did not trace the rest. The leader's stages explain only about half of the p99 of a gateway's round trip to the leader.

### Remedies at 40,000

We tried three settings on the same machines, in three rounds of 20 s runs, each round in the order of the table. By then the hosts were very busy. Nothing was refused.

| | p50, ms | p99, ms | cores stolen from all machines |
| --- | --- | --- | --- |
| the floor | 6.6, 12.2, 7.8 | 30.8, 62.8, 23.4 | 11, 18, 10 |
| Keelhaul as it is | 11.7, 13.2, 13.3 | 38.1, 41.9, 39.2 | 11, 18, 15 |
| `entrySpacing` 200 µs, from 600 | 14.4, 31.4, 14.7 | 48.9, 163, 71.7 | 17, 26, 15 |
| `turnSpacing` 100 µs, from 250 | 19.3, 18.4, 21.0 | 77.3, 82.9, 54.8 | 16, 18, 13 |
| one connection between replicas, from eight | 15.2, 18.0, 9.1 | 44.7, 97.3, 30.8 | 15, 20, 10 |

**None gained.** The two shorter spacings were slower in all three rounds. The shorter `entrySpacing` did cut the queue from 0.36 to 0.02 ms, but the median of replication rose
from 2.2 to 4.4 ms. The hosts varied by more than a remedy could gain, so this does not show what these settings would do on quiet hosts.

## The curve

Eight gateways and six generators, 20 s at each rate. `keelhaul init --rate` scaled the blocks, and with them the rate at which the log takes requests,
which stays 3.7 times what the load needs. We raised `log_mib`, `chain_legs_per_second` and `chain_mib_per_second` in proportion to the rate.
The later runs were the comparisons for the trials below.

![p99 against the offered rate, for Keelhaul and the floor](../docs/scaling.svg)

| offered | | served each second | refused | p50, ms | p99, ms | the leader's cores | MB/s out of the leader | cores stolen: from the leader; from all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000, run 1 | the floor | all |  | 7.3 | 16.8 | 0.8 | 49 | 1.8; 7 |
| 40,000, run 1 | Keelhaul | all | 0 | 7.3 | 18.0 | 1.8 | 91 | 0.3; 5 |
| 80,000, run 1 | the floor | all |  | 9.9 | 25.6 | 0.8 | 97 | 2.0; 10 |
| 80,000, run 1 | Keelhaul | all | 0 | 10.9 | 29.1 | 2.0 | 179 | 0.5; 6 |
| 120,000, run 1 | the floor | all |  | 11.3 | 53.1 | 0.8 | 146 | 1.9; 14 |
| 120,000, run 1 | Keelhaul | all | 0 | 14.9 | 46.1 | 2.2 | 268 | 0.3; 9 |
| 120,000, run 2 | the floor | all |  | 9.6 | 56.2 | 0.9 | 145 | 0.4; 17 |
| 120,000, run 2 | Keelhaul | all | 0 | 23.2 | 298 | 2.1 | 272 | 0.3; 23 |
| 160,000, run 1 | the floor | all |  | 10.9 | 54.8 | 0.9 | 193 | 0.8; 16 |
| 160,000, run 1 | Keelhaul | 156,805 | 62,036 | 34.3 | 378 | 2.4 | 351 | 0.8; 12 |
| 160,000, run 2 | the floor | all |  | 11.6 | 53.3 | 0.9 | 193 | 0.7; 21 |
| 160,000, run 2 | Keelhaul | all | 0 | 31.7 | 134 | 2.1 | 356 | 0.0; 23 |
| 160,000, run 3 | the floor | all, but late |  | 17,795 | 25,083 | 1.0 | 76 | 3.6; 25 |
| 160,000, run 3 | Keelhaul | 107,498 | 1,051,467 | 171 | 748 | 1.8 | 245 | 2.6; 26 |
| 200,000, run 1 | the floor | all |  | 8.1 | 43.9 | 1.0 | 242 | 0.1; 9 |
| 200,000, run 1 | Keelhaul | 164,388 | 709,151 | 69.1 | 580 | 2.4 | 374 | 0.5; 16 |
| 200,000, run 2 | the floor | all |  | 15.6 | 118 | 0.9 | 240 | 1.0; 18 |

Up to 120,000 the first runs' p99 was 0.9 to 1.1 times the floor's. That flatters Keelhaul, since the floor's leader lost more to its host in those runs.
At 160,000 the ratios were 6.9 and 2.5, and in the third run both collapsed. The refusals were `overloaded`, and the `nonce_too_high` that follows it.

### The wall

**The wall is the leader's way to its followers, while the hosts withhold the cores that carry it.**

- **It is not the leader's own work.** Its process never took more than 2.4 cores of eight, and no machine was busier than 3.8.
  At 200,000 the medians were 1.3 ms for admission, 0.5 for signing and 1.0 for an fsync. The disks wrote 1,700 MB/s with fsyncs, and the log needs 140.
- **The time is in replication.** Its median was 2.2, 3.3, 4.3, 14 and 25 ms in the first run at each rate. At 160,000, TCP itself measured round trips
  of 8 to 12 ms to the followers, where the least was 1 ms.
- **Slow replication then limits the rate.** The leader keeps at most 4 MiB in flight. Divided by the median time of replication, that is 167 MB/s at 25 ms and
  91 at 46 ms; those two runs took in 117 and 78. Beyond that, frames wait in the leader's queue, whose p99 rose from 3 ms to over 400, and the gateways refuse.
  A window of twice the size did not help in its one run, below.
- **The link is only as fast as its host allows.** With no node running, bare TCP from the leader to five machines carried 1,336 MB/s with nothing stolen,
  945 and 925 with 0.2 and 0.3 cores stolen, and 434 with 3.3. One connection carried 162 to 304 MB/s, and eight to one machine 102 to 336.
- **The three runs at 160,000 follow the leader's stolen cores:** with none all were served, with 0.8 it was 98%, and with 2.6 it was 67%. With 3.6 the floor collapsed too.
  That is not the whole cause: other runs were slow while the leader lost little, and its followers or gateways lost much.

Keelhaul meets this wall before the floor, because its leader sends 2,230 bytes for each request, and the floor's 1,210. Of Keelhaul's, 62% go to the followers,
29% to the chains and settlement, and 9% to the gateways. The floor has no chains, and answers a frame with one byte. We do not know where the wall is on quiet hosts.

## Ordering digests again

Commit `2871cb2`, which the next commit removes, ports [the earlier design](bodies.md) to this version. Gateways send each frame to all sequencers, and the
leader sends its followers a SHA-256 in place of each frame. A follower that lacks a frame after 20 ms gets whole entries for 2 s. "Cut" is the share of the
entries' bytes that digests replaced. It has no tests, and has not run with faults.

The same commit has switches for the remedies above, and for two more trials. One has the followers send the chains their legs, which gives up
[legs before signatures](legs-first.md). The other doubles the leader's window. Compare these rows with the curve's.

| offered | trial | served each second | refused | p50, ms | p99, ms | MB/s out of the leader | cores stolen: from the leader; from all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 120,000 | digests, 60% cut | all | 0 | 26.9 | 102 | 174 | 0.1; 26 |
| 160,000 | digests, 94% cut | 156,858 | 63,728 | 22.9 | 452 | 153 | 0.3; 16 |
| 160,000 | digests, 34% cut | 83,622 | 1,528,990 | 85.0 | 1,380 | 159 | 3.6; 26 |
| 200,000 | digests, 24% cut | 124,739 | 1,507,513 | 111 | 758 | 232 | 2.0; 24 |
| 160,000 | legs from followers | all | 0 | 22.0 | 58.9 | 261 | 0.1; 15 |
| 160,000 | legs from followers | 155,685 | 87,718 | 40.2 | 327 | 257 | 1.4; 22 |
| 160,000 | a window of 8 MiB | 157,000 | 61,422 | 42.4 | 498 | 359 | 0.2; 24 |

**Choice: no change.** Digests can take the leader from 2,230 to about 850 bytes for each request, which is less than the floor sends. In the one run in which they
stayed in use, most seconds at 160,000 had a p99 of 42 to 94 ms, where the best plain run had 54 to 177. But one stall in that run cost 2% of the requests.
In the other three runs the gateways' copies came late, and the leader fell back to whole entries just when its link was slowest. The gateways then still sent
everything three times, and at 160,000 and 200,000 fewer were served than in any plain run at that rate. The leader also lost more to its host in those two runs.

We had expected that a leader with fewer bytes to send would serve more. No run showed that, though the hosts varied too much to rule it out. A design that never falls back would
need followers to fetch missing frames; we did not build that. Taking the legs off the leader gave the best run at 160,000, and then an ordinary one.

## Adding and removing a gateway

One run of 40 s at 40,000 a second began with four gateways, and followed [the operator's steps](../docs/operating.md#add-or-remove-a-gateway).

- After 10 s we added a gateway on a new machine. All nodes were ready 0.6 s later, and a request to the new gateway got its promise.
  The bench keeps the list that it started with, so the new gateway carried none of the load.
- After 20 s we stopped a gateway that carried a quarter of the load, which took 0.12 s, and removed it. All nodes had the removal 1.6 s later.

**All 1,600,179 requests got their receipts**, and the longest gap between receipts was 2 ms. The run's p50 was 6.0 ms and its p99 15.0.
In the second in which the stopped gateway's clients moved to the others, p99 was 124 ms.
