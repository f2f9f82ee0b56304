# Separate machines, up to 300,000 a second

## The questions

One 32-core machine saturates near 80,000 requests a second, and keeps its page cache when a node is killed. So only
separate machines can answer these:

1. Where is the ceiling, and what sets it? Do more gateways raise the rate until then?
2. Is the p99 at 40,000 and 100,000 a second within twice the floor's, also over three zones that are 1 to 2 ms apart?
3. Does surge.json serve 99.9%, with nothing broken and a gap under 200 ms, when the leader dies at 300,000 a second?
4. Does a loss of power, of one zone and of all machines, lose no receipt?

## The machines

We borrowed four sets of virtual machines, each for 6 to 30 minutes. They have AMD EPYC cores, with AVX-512 wherever we
looked, and share their hosts with others. Each sequencer, gateway, member and load generator had a machine of its own.
Each run had a new network, made by `init --workload --rate`, and a new seed. It ran steady.json's mix, with 6 s of ramp
and then 12 to 14 s unless a table says otherwise. Latencies cover all requests, so quick refusals lower a p50.

**Their network is slow.** It goes through tunnels in user space, and an idle round trip takes 2 ms. Bare TCP gave:

| from the leader's machine, MB/s | first set | second set |
| --- | --- | --- |
| one connection to one machine | 64, 87, 111 | 122, 137 |
| eight connections to one machine | 137 | 178 |
| to two machines | 161 | 205 |
| to six machines | 552 | 241 |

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
