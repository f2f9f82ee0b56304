# Separate machines, up to 300,000 a second

## The questions

One 32-core machine saturates near 80,000 requests a second, and keeps its page cache when a node is killed. So only
separate machines can answer these:

1. Where is the ceiling, and what sets it? Do more gateways raise the rate until then?
2. Is the p99 at 40,000 and 100,000 a second within twice the floor's, also over three zones that are 1 to 2 ms apart?
3. Does surge.json serve 99.9%, with nothing broken and a gap under 200 ms, when the leader dies at 300,000 a second?
4. Does a loss of power, of one zone and of all machines, lose no receipt?

## The answers

1. The ceiling there is 120,000 to 138,000 a second; release 2's was 77,000, on a set with slower links. Three gateways
   served 80,000, and ten 136,000. Beyond that the leader's machine is the limit.
2. **Not at 100,000**, where the p99 is 3.7 to 7.4 times the floor's. At 40,000 it is 2.4 times that of a calm floor,
   and within twice the floor's over three zones.
3. **No: 71% are served.** Nothing breaks. The gap was 172 ms, and 337 ms in an earlier run.
4. No receipt was lost and no promise broke, in three runs that each had both losses.

![p99 against the offered rate, for release 3 and the floor](runs/rates-of-release-3.svg)

## The machines

We borrowed five sets of virtual machines, each for 6 to 33 minutes. They have AMD EPYC cores, with AVX-512 wherever we
looked, and share their hosts with others. Each sequencer, gateway, member and load generator had a machine of its own.
Each run had a new network, made by `init --workload --rate`, and a new seed. It ran steady.json's mix, with 6 s of ramp
and then 12 to 14 s unless a table says otherwise. Latencies cover all requests, so quick refusals lower a p50.

**Their network is slow.** It goes through tunnels in user space, and an idle round trip takes 2 ms. Bare TCP gave:

| from the leader's machine, MB/s | first set | second set | fifth set |
| --- | --- | --- | --- |
| one connection to one machine | 64, 87, 111 | 122, 137 | 166, 183 |
| eight connections to one machine | 137 | 178 | 309 |
| to two machines | 161 | 205 | 358 |
| to six machines | 552 | 241 | 498 |

[The earlier machines](scale.md) carried 162 to 304 on one connection, and 434 to 1,336 in all. So their 164,000 a second
cannot be compared with anything here. At 300,000 a second, each sequencer must receive 210 MB/s, and each member 230.

## First set: release 2, and followers that relay

It had 18 machines of 8 cores, with five gateways. `2e6388b4` is release 2 with [the wider record](wide-record.md).
`9f9a1957` adds followers that relay entries and deliver legs. The floor had a p50 and p99 of 8 and 18 ms at 40,000, and
of 9 and 119 ms at 100,000.

| run | offered | served | p50, ms | p99, ms | the leader's bytes out | its serial µs | seed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `2e6388b4` | 40,000 | all | 18 | 43 | 2,337 | 12.7 | 140045 |
| `2e6388b4` | 100,000 | 77,000 | 147 | 347 | 2,293 | 8.6 | 99803 |
| `2e6388b4` | 200,000 | 77,000 | 21 | 431 | 2,181 | 9.1 | 892782 |
| `9f9a1957` | 150,000 | 104,000 | 120 | 314 | 1,499 | 5.3 | 336988 |

We had expected the leader's loop or its whole link to give out. No machine used more than 4.7 cores. **The limit was one
pair of machines:** replication took 30 ms, and the permit, which queues behind the entries, 14 to 27 ms more. A relay
still puts the whole log on one pair, and has no other way once a sequencer is dead. So
[gateways now copy their frames](sharing.md) to the followers.

One run of 76 s at 40,000 lost power in the leader's zone for 8 s, and later on all 14 machines of the nodes for 3 s.
Unsynced writes were dropped. No promise broke, and the audit was clean. Receipts resumed 3 s after the restart.

Two more runs were void: we gave the load generators 8 s to prepare, and they needed up to 15. Their audits failed, as
they should, for lack of the first share's evidence.

## Second set: copies of frames

It had 25 machines of 8 cores, with nine gateways, and ran `6e2f157c`. "Shared" runs have `share_mib_per_second = 10`,
so that followers always get copies, deliver the legs and check the senders.

| run | offered | served | p50, ms | p99, ms | the leader's bytes out | its serial µs | seed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| defaults | 100,000 | 64,000 | 107 | 2,019 | 2,271 | 6.3 | 742856 |
| defaults | 200,000 | 123,000 | 102 | 2,060 | 853 | 5.6 | 29361 |
| defaults | 300,000 | 63,000 | 29 | 1,683 | 1,984 | 6.1 | 20797 |
| shared | 250,000 | 110,000 | 65 | 1,671 | 386 | 6.3 | 866067 |
| shared; 300 ms of work at the leader, not 80; a newer book | 200,000 | 134,000 | 465 | 2,974 | 416 | 5.1 | 997005 |

These runs found three faults that one machine could not show:

- **The network had two stable states.** Sharing began at a rate of the log that these links never reached without
  sharing. In two runs of three it never began. It now also begins when the round trip to the followers grows.
- **The window of bytes in flight stayed at its least.** It was 50 ms of the served rate, and an entry was in flight for
  about that long. It is now 140 ms.
- **Gateways left the leader idle**, and some sent a third of what others did. Their budget was twice the least round
  trip, which on such links is far below the mean.

## Third set: with those mended

It had 32 machines of 4 to 8 cores, with twelve gateways, and ran `dda76712`.

| run | offered | served | p50, ms | p99, ms | the leader's bytes out | its serial µs | seed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| defaults | 100,000 | all | 70 | 189 | 891 | 7.3 | 500444 |
| shared; another machine led | 100,000 | all | 42 | 104 | 251 | 6.4 | 791598 |
| defaults | 250,000 | 114,000 | 40 | 2,064 | 684 | 6.1 | 950091 |
| shared | 250,000 | 104,000 | 18 | 1,323 | 630 | 6.7 | 737414 |
| shared | 150,000 | 103,000 | 339 | 2,077 | 930 | 5.5 | 798666 |

Now 100,000 a second were served in full. Beyond that, the followers' legs were overdue, and most of them fell back to
the leader, whose event loop was 60 to 70% busy. Its book took 4.6 µs for a request, where a follower's took 2.0 to 2.7.

## Fourth set: one level of sharing

It had 32 machines of 4 to 8 cores, and ran `1570ad0c`, whose followers deliver the legs whenever they get copies.

| run | offered | served | p50, ms | p99, ms | the leader's bytes out | its serial µs | seed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| six gateways | 100,000 | all | 55 | 118 | 284 | 6.7 | 736602 |
| twelve gateways | 200,000 | 118,000 | 236 | 1,815 | 813 | 5.4 | 768409 |
| surge.json: 72% served, a gap of 337 ms | 300,000 | 107,000 | 56 | 2,114 | 579 | 6.5 | 98186 |
| both losses of power, in 66 s | 90,000 | 68,000 | 49 | 8,339 | 524 | 7.5 | 115541 |

After the second loss of power, service took 6.5 s from the restart, so 23,268 requests timed out. The members took 2 to
4 s to start, and the sequencers then waited for them. The bench of these four sets also left its gateways when it fell
behind itself (bug 1070). That may explain the surge's gap, and its 21,010 honored promises that no client held.

## Fifth set: the published figures

It had 30 machines: sequencers with 8 cores, gateways with 5, chains and members with 4, and eight generators with 6.
The oracles shared two chains' machines. Each row is a run of the floor and then one of `c33e1110`, in the order run. The
first six rows took 15 s each. Times are in ms, and the floor's are the medians of its generators'.

| offered | gateways | floor p50 | floor p99 | served | p50 | p99 | ratio of p99 | the leader's bytes out | its serial µs | seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 3 | 8 | 16 | all | 20 | 38 | 2.4 | 2,288 | 11.0 | 324294 |
| 100,000 | 6 | 10 | 19 | all | 45 | 139 | 7.4 | 397 | 6.7 | 595849 |
| 40,000 | 3 | 9 | 105 | all | 25 | 44 | 0.4 | 2,289 | 11.4 | 120961 |
| 100,000 | 6 | 9 | 17 | all | 44 | 86 | 5.2 | 352 | 6.5 | 951823 |
| 40,000 | 3 | 8 | 109 | all | 22 | 38 | 0.4 | 2,286 | 11.0 | 998698 |
| 100,000 | 6 | 8 | 19 | all | 37 | 101 | 5.3 | 194 | 6.9 | 988413 |
| 40,000 | 6 | 9 | 18 | all | 25 | 43 | 2.4 | 2,294 | 12.4 | 1038328 |
| 70,000 | 6 | 9 | 21 | all | 30 | 52 | 2.6 | 2,283 | 8.2 | 259023 |
| 130,000 | 10 | 12 | 25 | all | 47 | 148 | 6.0 | 250 | 6.1 | 1046556 |
| 200,000 | 10 | 15 | 176 | 136,000 | 261 | 2,490 | 14.1 | 863 | 4.8 | 102691 |

With three gateways the floor's own p99 was erratic, so those ratios flatter Keelhaul. We added the row with six for that
reason. Keelhaul's p50 is about three times the floor's at 40,000, and four to five times at 100,000. A receipt takes two
round trips that the floor lacks: 2.6 ms for the permit and 6.4 ms for the slowest chain, at 40,000. At 100,000,
replication also waits for word of the gateways' copies, and takes 12.6 ms in place of 3.7.

Then we raised the round trip between three zones from 2 to 4 ms, and ran `170a3e26`. Each zone had a sequencer, a
member, two chains and two gateways. From the third row on, the host withheld 0.4 to 2.8 of the leader's cores, and more
from the floor's leader than from Keelhaul's.

| offered | gateways | floor p50 | floor p99 | served | p50 | p99 | ratio of p99 | the leader's bytes out | its serial µs | seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 6 | 12 | 27 | all | 28 | 45 | 1.7 | 2,291 | 12.6 | 492832 |
| 100,000 | 6 | 14 | 38 | all | 70 | 173 | 4.5 | 474 | 6.8 | 70265 |
| 40,000 | 6 | 17 | 56 | all | 50 | 73 | 1.3 | 2,305 | 12.7 | 95274 |
| 100,000 | 6 | 27 | 59 | all | 97 | 217 | 3.7 | 426 | 7.6 | 900046 |
| 40,000 | 6 | 24 | 87 | all | 59 | 104 | 1.2 | 2,336 | 12.8 | 934892 |
| 100,000 | 6 | 18 | 42 | all | 65 | 168 | 4.0 | 483 | 6.6 | 278404 |

### The ceiling

| run | offered | served | p50, ms | p99, ms | the leader's bytes out | its serial µs | seed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three gateways | 200,000 | 80,000 | 274 | 2,286 | 700 | 4.4 | 95192 |
| ten gateways, as above | 200,000 | 136,000 | 261 | 2,490 | 863 | 4.8 | 102691 |
| ten; a follower may seem 250 ms further from a chain | 200,000 | 138,000 | 280 | 2,085 | 875 | 4.7 | 871394 |

At the ceiling the leader's machine used 5.5 of its 8 cores, tunnels included, and its event loop was 65% busy.
Replication and the permit each took over 30 ms. We could not separate the link from the cores, which the tunnels share.
**In overload the leader sends 860 bytes for a request, not 350**, because most legs fall back to it. We guessed that a
follower's lagging book made it seem too far from the chains. The last row tried that, and gained nothing, so the cause is
still unknown.

By its 4.8 µs of serial time, the leader would stop at about 210,000 a second on these cores with any network.

### The surge

surge.json ran once on `170a3e26`, with seed 252073. It served 70.9% of the measured requests, and broke nothing.

| seconds | offered each second | served | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 10 to 40 | 100,000 | all | 58 | 118 |
| 40 to 43 | up to 300,000 | 83% | 318 | 2,343 |
| 43 to 53 | 300,000 | 42% | 115 | 2,097 |
| 53 to 58, in which the leader dies | 300,000 | 36% | 40 | 2,077 |
| 58 to 78 | 100,000 | **94%** | 59 | 1,933 |

Clients held 194,968 open receipts when the leader died, and the gap was 172 ms. It was restarted after 5 s, and ready 10.8 s
later. **Refusals went on to the end of the run** ([bug 930](bugs/930-refusals-outlast-a-surge.md)).

### Losses of power

At 90,000 a second, on `170a3e26` with seed 503469, the leader's zone lost power for 6 s. Its two chains had no standbys, so
a third of the requests were served meanwhile. Later all 22 machines of the nodes lost power for 3 s. Unsynced writes were
dropped both times. No promise broke, every request was answered, and the audit was clean. The leader served 3.4 s after
the restart, which **misses G22's 3 s** (bug 30). Refusals then took 12 s to die down.

Every run in this entry's tables had a clean audit and no broken promise. The leader changed under load only when it was
killed or lost power. No run lasted over 78 s, so the chains and members never pruned.
