# Separate machines, from 40,000 to 200,000 a second

We compared Keelhaul with the floor on separate machines, at rates from 40,000 to 200,000 requests a second. Keelhaul's
median was 1.29 times the floor's, and its bottleneck is the leader's network link to its followers. None of the
remedies that we tried helped, so the nodes did not change.

## The questions

How near is Keelhaul to the floor on separate machines, and what stops it at higher rates? The *floor* is a program that
moves requests of the same size from a client to a gateway to a leader, has two of three replicas fsync them, answers,
and does nothing else.

| wanted | measured | |
| --- | --- | --- |
| p50 at most 1.3 times the floor's, at 40,000 a second | 1.29; later, on busy hosts, **1.7** | met narrowly, on quiet hosts |
| p99 at most 1.5 times the floor's | **1.55**; later, on busy hosts, 1.3 | **missed** |
| p99 within twice the floor's up to 160,000 | met at 40,000 and 80,000, and in one run of two at 120,000 | **missed** |
| a gateway is added and removed with nothing refused | 1,600,179 requests, and as many receipts | met |

Every run of Keelhaul below had a clean audit, no broken promise, no unanswered request and no election.

## The machines

All runs are of `b6b9d89`, or of trial builds on top of it, with steady.json's mix. They ran on one set of 8-core
virtual machines within 50 minutes. Each sequencer, gateway and load generator had its own machine, and the chains,
settlement and oracles shared three machines. The same machine always led. Each run had a new network, which was set up
as [bench.md](../docs/bench.md#on-other-hosts-from-several-machines) describes. The floor's figures are the medians of
its load generators' figures.

The machines communicate through tunnels, which use the machines' own cores. *Stolen* cores are the cores that a
machine's host withheld, on average over the run. **The hosts were fairly quiet for the first ten minutes, and busy
after that**, so compare only runs that are next to each other.

## At 40,000 a second

These runs had four gateways and four load generators. The floor ran for 30 s and Keelhaul for 60 s, alternately. Every
request got its receipt.

| in the order run | p50, ms | p99, ms | p99 of the worst 10 s, ms | cores stolen from all machines |
| --- | --- | --- | --- | --- |
| the floor | 3.74 | 6.83 | 7.6 | 1.1 |
| Keelhaul, seed 71301 | 4.88 | 12.06 | 30.5 | 1.5 |
| the floor | 4.06 | 7.80 | 9.0 | 1.3 |
| Keelhaul, seed 18028 | 5.29 | 16.89 | 21.5 | 1.4 |
| the floor | 4.10 | 9.57 | 23.0 | 1.3 |
| Keelhaul, seed 55279 | 5.26 | 10.91 | 12.3 | 1.5 |

The ratios of the medians are **1.29 for the p50 and 1.55 for the p99**. Two of Keelhaul's three runs missed the
required 15 ms in some window, and so did one of the floor's runs. The nodes took 6.9 to 7.4 cores in all, and 5.0 GiB.

Keelhaul's median is 1.2 ms above the floor's. The first stages in the next table, which the floor lacks or does more
cheaply, add up to about 0.8 ms of that difference.

| stage | p50, ms | p99, ms |
| --- | --- | --- |
| decoding and replying, on the gateway | 0.08 | 0.5 to 0.8 |
| the leader's queue, where frames gather for an entry | 0.41 to 0.44 | 1.0 to 1.1 |
| admission and signing | 0.25 to 0.29 | 0.8 to 1.5 |
| for comparison: replication, with its fsync of 0.25 ms | 1.3 to 1.5 | 2.9 to 5.6 |
| for comparison: from the gateway to the leader and back, which includes the leader's stages | 3.4 to 3.9 | 8.6 to 15.5 |

We did not trace the rest of the difference. The leader's stages explain only about half of the p99 of a gateway's round
trip to the leader.

### Remedies at 40,000

We tried three settings on the same machines, in three rounds of 20 s runs, each round in the order of the table.
`entrySpacing` is the interval between the leader's entries, and `turnSpacing` was the name of the interval between a
gateway's poll rounds. By then the hosts were very busy. No request was refused.

| | p50, ms | p99, ms | cores stolen from all machines |
| --- | --- | --- | --- |
| the floor | 6.6, 12.2, 7.8 | 30.8, 62.8, 23.4 | 11, 18, 10 |
| Keelhaul as it is | 11.7, 13.2, 13.3 | 38.1, 41.9, 39.2 | 11, 18, 15 |
| `entrySpacing` 200 µs, from 600 | 14.4, 31.4, 14.7 | 48.9, 163, 71.7 | 17, 26, 15 |
| `turnSpacing` 100 µs, from 250 | 19.3, 18.4, 21.0 | 77.3, 82.9, 54.8 | 16, 18, 13 |
| one connection between replicas, from eight | 15.2, 18.0, 9.1 | 44.7, 97.3, 30.8 | 15, 20, 10 |

**No setting gained anything.** The two shorter intervals were slower in all three rounds. The shorter `entrySpacing`
did cut the wait in the leader's queue from 0.36 to 0.02 ms, but the median of replication rose from 2.2 to 4.4 ms. The
hosts varied by more than a remedy could gain, so these runs do not show what the settings would do on quiet hosts.

## The curve

These runs had eight gateways and six load generators, and took 20 s at each rate. `keelhaul init --rate` scaled the
size of the blocks. That also scaled the rate at which the log accepts requests, which stays at 3.7 times what the load
needs. We raised `log_mib`, `chain_legs_per_second` and `chain_mib_per_second` in proportion to the rate. The later runs
at each rate served as comparisons for the trials below.

![p99 against the offered rate, for Keelhaul and the floor](runs/scaling.svg)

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

Up to 120,000 a second, the p99 of Keelhaul's first runs was 0.9 to 1.1 times the floor's. That makes Keelhaul look
better than it is, because the floor's leader lost more cores to its host in those runs. At 160,000 the ratios were 6.9
and 2.5, and in the third run both programs collapsed. The refusals were `overloaded`, and the `nonce_too_high` that
follows from such a refusal.

### The bottleneck

**The bottleneck is the network path from the leader to its followers, when the hosts withhold the cores that run the
tunnels.**

- **The bottleneck is not the leader's own work.** The leader's process never took more than 2.4 of its eight cores, and
  no machine used more than 3.8 cores. At 200,000 a second, the medians were 1.3 ms for admission, 0.5 ms for signing
  and 1.0 ms for an fsync. The disks could write 1,700 MB/s with fsyncs, and the log needs 140 MB/s.
- **The time goes on replication.** The median of replication was 2.2, 3.3, 4.3, 14 and 25 ms in the first run at each
  rate. At 160,000 a second, TCP itself measured round trips of 8 to 12 ms to the followers, where the minimum was 1 ms.
- **Slow replication then limits the rate.** The leader keeps at most 4 MiB in flight. Divided by the median time of
  replication, that allows 167 MB/s at 25 ms and 91 MB/s at 46 ms, and those two runs took in 117 and 78 MB/s. Beyond
  that rate, frames wait in the leader's queue, whose p99 rose from 3 ms to over 400 ms, and the gateways refuse
  requests. A window of twice the size did not help in its one run, which is shown below.
- **The link is only as fast as its host allows.** With no node running, bare TCP from the leader's machine to five
  other machines carried 1,336 MB/s with no core stolen. It carried 945 and 925 MB/s with 0.2 and 0.3 cores stolen, and
  434 MB/s with 3.3 cores stolen. One connection carried 162 to 304 MB/s, and eight connections to one machine carried
  102 to 336 MB/s.
- **The three runs at 160,000 follow the cores stolen from the leader.** With no core stolen, all requests were served.
  With 0.8 cores stolen, 98% were served, and with 2.6 cores, 67%. With 3.6 cores stolen, the floor collapsed too. That
  is not the whole cause, because other runs were slow while the leader lost little and its followers or gateways lost
  much.

Keelhaul reaches this bottleneck before the floor does, because Keelhaul's leader sends 2,230 bytes for each request and
the floor's leader sends 1,210. Of Keelhaul's bytes, 62% go to the followers, 29% to the chains and settlement, and 9%
to the gateways. The floor has no chains, and answers a frame with one byte. We do not know where the bottleneck is on
quiet hosts.

## Ordering digests again

Commit `2871cb2`, which the next commit removes, ports [the earlier design](bodies.md) to this version. Gateways send
each frame to all sequencers, and the leader sends its followers a SHA-256 digest in place of each frame. A follower
that still lacks a frame after 20 ms receives whole entries for 2 s. In the table, "replaced" is the share of the
entries' bytes that digests replaced. That commit has no tests, and has not run with faults.

The same commit has switches for the remedies above, and for two more trials. In one trial the followers send the legs
to the chains, which gives up [legs before signatures](legs-first.md). The other trial doubles the leader's window of
bytes in flight. Compare these rows with those of the curve.

| offered | trial | served each second | refused | p50, ms | p99, ms | MB/s out of the leader | cores stolen: from the leader; from all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 120,000 | digests, 60% replaced | all | 0 | 26.9 | 102 | 174 | 0.1; 26 |
| 160,000 | digests, 94% replaced | 156,858 | 63,728 | 22.9 | 452 | 153 | 0.3; 16 |
| 160,000 | digests, 34% replaced | 83,622 | 1,528,990 | 85.0 | 1,380 | 159 | 3.6; 26 |
| 200,000 | digests, 24% replaced | 124,739 | 1,507,513 | 111 | 758 | 232 | 2.0; 24 |
| 160,000 | legs from followers | all | 0 | 22.0 | 58.9 | 261 | 0.1; 15 |
| 160,000 | legs from followers | 155,685 | 87,718 | 40.2 | 327 | 257 | 1.4; 22 |
| 160,000 | a window of 8 MiB | 157,000 | 61,422 | 42.4 | 498 | 359 | 0.2; 24 |

**We chose to change nothing.** Digests can take the leader from 2,230 to about 850 bytes for each request, which is
less than the floor sends. Digests stayed in use in only one run. In that run most seconds at 160,000 had a p99 of 42 to
94 ms, where the best run without digests had 54 to 177 ms, but one stall cost 2% of the requests. In the other three
runs, the gateways' copies came late, and the leader fell back to whole entries just when its link was slowest. The
gateways then still sent everything three times. At 160,000 and 200,000, those runs served fewer requests than any run
without digests at the same rate. The leader also lost more cores to its host in those two runs.

We had expected that a leader with fewer bytes to send would serve more requests. No run showed that, though the hosts
varied too much to rule it out. A design that never falls back to whole entries would need followers to fetch missing
frames, and we did not build that. Sending the legs from the followers gave the best run at 160,000, and then an
ordinary run.

## Adding and removing a gateway

One run of 40 s at 40,000 requests a second began with four gateways, and followed
[the operator's steps](../docs/operating.md#add-or-remove-a-gateway).

- After 10 s we added a gateway on a new machine. All nodes were ready 0.6 s later, and a request to the new gateway got
  its promise. The bench keeps the list of gateways that it started with, so the new gateway carried none of the load.
- After 20 s we stopped a gateway that carried a quarter of the load, which took 0.12 s, and then removed that gateway.
  All nodes knew of the removal 1.6 s later.

**All 1,600,179 requests got their receipts**, and the longest gap between receipts was 2 ms. The run's p50 was 6.0 ms
and its p99 was 15.0 ms. In the second in which the stopped gateway's clients moved to the other gateways, the p99 was
124 ms.
