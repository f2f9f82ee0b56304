# The quickest healthy sequencer leads

## The problem

An independent check slowed one node at a time. A leader whose fsyncs took 50 ms raised everybody's p50 from 5 to 33 ms, and
one that was 30 ms away raised it to 133. Both kept the lead, because [the one judge](one-judge.md) counted all delays under
450 ms alike. Clients stayed with a gateway as long as it answered. And no workload could play any of this.

## The measure

Every sequencer works out what a receipt would take if it led:

    round trip to the gateways, weighted by their requests
    + the time in which a majority answers, each after two writes; at least two of its own writes
    + two stalls of its process

A leader makes way for a peer whose figure has been under four fifths of its own, less 4 ms, for 1.25 s. The difficulty is not the
formula. A leader is slower than its followers because it leads, and a noisy host slows everybody at random. So:

| choice | why | the option that lost |
| --- | --- | --- |
| Round trips and writes count by their *floor*, the least of 300 to 400 ms. | Noise and queues only add to a sample. Under 40,000 requests a second on a host with a load of over 100, a follower's figure was 0.8 to 1.4 ms, while the p50 of receipts was 12 to 19. | The last sample, which the old rule uses. It suits a threshold of 450 ms, and not one of 5. Not built. |
| A stall is an oversleep of a 5 ms probe, and counts if stalls fill a tenth of the time, unless the process is busy enough to cause them. | A floor does not show a process that is stopped half of the time, and idle cores hide it from the old measure of processors. | The event loop's own pauses, which grow with its load. Not built. |
| A leader's way to a gateway counts as at most the way through the peer. | The rest is the queue of that gateway's frames. The simulation's test of a loaded leader failed without this. | |
| While a gateway has its whole budget under way, 100 ms of the round trips and writes are excused. | In overload every queue stands, and the floors rise too. 120,000 requests a second on 18 cores, twice what they served, moved nothing. | To excuse all but stalls, as we first did. A distant leader then [caused the overload that excused it](bugs/2820-distant-leader-hides-behind-its-own-overload.md). |
| The patience grows by the round trip to the peer. | When all links became 850 ms slow at once, the peer's old figure won. | Both must agree, as in the old rule. It would need another field. |
| Who has made way keeps its bad figure for 10 s, or a minute if it recovers within 600 ms. | That is the sign that leading made it slow, as a full link does. The lead then moves twice, and stays. | A pause that doubles with each move. It would miss the 3 s when one leader after another is slowed. |
| A named zone counts only its own gateways, and wins ties. | By the triangle inequality, its healthy sequencer is then never slower than another, whatever the map. | A fixed bonus, which a large enough distance outweighs. |

That was the first version. The old rule stayed beside it, since we thought that a failure needs the last sample, and noise needs floors.

## One rule

Two rules had two measures, two patiences and two ways to choose a successor, and an independent check found
[the gaps between them](runs/check-of-who-leads.md). Now there is one of each.

| choice | why | what failed |
| --- | --- | --- |
| A commit counts by its floor, or by its latest time less 200 ms. | A stopped disk gives no samples. No noise that we have seen is as long. | A majority that was not heard made the floor infinite. When all links became slow, the followers heard that offer late, and won. |
| Patience × gain is 60 ms·s, between 150 ms and 1.25 s. | A move costs about the same whatever it gains. The two ends are the two old rules. | |
| Flaws are delays: 500 ms for damage or too few cores, 900 for a gateway. | They keep their order, and outweigh a handicap, which is at most 360. | The old delay for processors grew with their share, and would have moved the lead to the largest machine. Not built. |
| Both replicas must agree, and the follower goes by its latest commit. | It replaces the patience that grew by a round trip. | By its floor, a follower won whenever all links grew longer together, since it has fewer samples, and its floor rises later. |
| Over round trips of 250 ms the leader steps down. | A hand-over needs three of them. | With 450 ms, a leader whose lag came and went stayed for over 2 s. |
| The leader tells its gateways that it is outbid, and they shed nothing meanwhile. | Only the leader knows that help is coming. | The gateway excused any queue with fewer answers and no more arrivals than before. That refused nothing either, but a lasting overload then had waits of 1.4 s after 4 s, where its test allows 250 ms. |
| The cut-off ignores how long a failover would take. | Seals wait for it. The cut-off had jumped by 800 ms at 80 ms of distance. | |

## Gateways that limp

A client cannot tell a slow gateway from a slow network by its own calls.

| option | verdict |
| --- | --- |
| Send some requests to another gateway, and compare. | It reorders a sender's nonces, and a slow gateway is found only by those who send much. Not built. |
| A probe that goes through to the leader. | Every client would cost the leader work, just when it is slow. Not built. |
| A limping gateway closes its connections. | A client in a distant region is no better off at the gateway beside the leader. Only the client knows. Not built. |
| **The leader tells each gateway its round trip, and the gateway tells whoever probes it.** | Chosen. The client adds the probe's own time. |

The leader takes the second slowest of 12 heartbeats, and the least of four such rounds. So stalls that keep coming count, and one does
not. The other gateway must be three times as near, or clients would crowd from one overloaded gateway to the next.

## The faults

| option | verdict |
| --- | --- |
| Network namespaces, a tunnel and seccomp, as the independent check used. | Real packets, but they need root. |
| A proxy between any two nodes. | Nodes find each other in one `network.toml`, and every run would pay for the copies. Not built. |
| **A node of a test network delays its own messages and fsyncs.** | Chosen. It already did so for `lag` and `stall`. Loss is a model of TCP's repair, without its smaller window. |

A power cut gets 500 ms of notice, in which the node remembers what each write replaces. To remember from the start would put a read
before every write of a run. At 2,000 requests a second, one cut took 4 or 5 writes from each sequencer, and 79 from each member.

## Numbers

40,000 requests a second on one 32-core machine, before and after, in turn. Each fault lasts 5.5 s. A cell has the p50 and p99, in
ms, of the requests from 3 s after the fault's start. "Before" also lacks some other work on the path, as the first row shows. The host withheld over
three cores in the runs marked †, so only the others count for latency.

| fault | before, 1 | before, 2† | before, 3 | after, 1† | after, 2† | after, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| none | 9 / 41 | 6 / 13 | 5.6 / 12.1 | 22 / 49 | 6 / 17 | 4.8 / 10.5 |
| The leader is 30 ms away | 72 / 111 | 71 / 78 | 70 / 77 | 19 / 36 | 22 / 49 | 4.7 / 9.6 |
| Its fsyncs take 50 ms | 48 / 82 | 42 / 68 | 39 / 63 | 12 / 25 | 17 / 33 | 4.0 / 8.8 |
| It is stopped half of the time | 22 / 51 | 34 / 69 | 26 / 64 | 5 / 13 | 11 / 34 | 4.2 / 9.2 |
| A follower is 80 ms away | 11 / 27 | 23 / 45 | 6.6 / 13.6 | 5 / 10 | 4 / 10 | 4.1 / 8.4 |
| A gateway is 30 ms away | 44 / 264 | 37 / 68 | 35 / 42 | 5 / 11 | 6 / 12 | 5.1 / 11.7 |
| Changes of leader | 0 | 0 | 0 | 3 | 3 | 3 |

Each slow leader made way once, and no other did, although the host withheld up to 11 cores. Five runs served every request. In the last
second of the sixth, as the gateway's fault ended, there was a gap of 413 ms with no change of leader, and 542 requests got
`unavailable`. **We did not find its cause**, and two more such faults on another machine did not show it.

At 2,000 requests a second, on three busy cores, once each:

| fault | result |
| --- | --- |
| A follower, member, chain or standby has fsyncs of 200 ms; a follower, member or chain is 80 ms away; a follower or oracle is stopped 90% of the time | A p50 of 3.0 to 4.6 ms and a p99 of 15 to 19 in all nine. Nothing was refused, and the sequencers' lead stayed. |
| The leader is 80 ms away, ten times in a row | Ten moves, each after about 1.75 s. A hand-over took 130 ms. |
| Three regions, 30 ms apart, with the gateway beside the leader; in another region; 80 ms apart | A p50 of 34; 67; 87 ms. The check had measured 131 and 337. |

`workloads/slow.json`, scaled to 2,500 a second on those cores, refused nothing. The p99 was 18 to 33 ms in its eleven faults, and 24 without.
`workloads/power.json`, at 3,000 a second, was back 0.8 to 1.4 s after each start. Both audits were clean.

1% of loss at the leader or a gateway changed no p50, and moved nothing; with real packets, at 1,000 a second, nor did it raise the p99.
At 40,000 a second on 18 busy cores, three regions that are 30 ms apart had a p50 of 41 to 94 ms, by 2 s, of which the commit took 32.

### With the one rule

`workloads/slow.json` ran twice at 40,000 a second on one 32-core machine. The host withheld up to 23 cores in the run before the change, and
up to 13 in the one after it, so **neither counts for latency**. Before, it refused 1.04 million of 6.56 million requests, mostly while the host
was at its worst. After, it refused none, and the lead moved four times: once for each slow leader, and not for the loss. The calm p50 and p99
were 7.0 and 36 ms. From 3 s after each fault's start:

| fault | p50 / p99, ms | | fault | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| The leader: fsyncs of 5 ms | 5.3 / 13 | | A member: fsyncs of 200 ms | 14.5 / 39 |
| 10 ms away | 5.5 / 13 | | An oracle is stopped 90% | 10.8 / 51 |
| stopped 50% | **59 / 497** | | A chain is 10 ms away | 7.4 / 19 |
| 1% of loss | 6.7 / 15 | | A standby: fsyncs of 50 ms | 4.9 / 10.5 |
| fsyncs of 200 ms | 7.6 / 20 | | A gateway is 80 ms away | 7.0 / 16 |
| A follower is 80 ms away | 10.8 / 26 | | | |

The starved leader made way after 2 s, and the next three seconds had a p99 of 9 to 12 ms. The 497 came after those. We take it for the host, but
kept no figure of withheld cores by second, and so did not show that.

`workloads/regions.json`, with 2.0 cores withheld, refused nothing. With regions 30 ms apart its p50 was 37.8 ms, which is one round trip, and the
p99 of most seconds 41 to 46. The loss of a follower's region changed neither.

On 18 cores of a busy machine, once each:

| the leader, at 40,000 a second | refused with only the new patience | with all changes |
| --- | --- | --- |
| 80 ms away | 23,014 | 0, at 30,000 a second |
| 150 ms away | 9,811 | 0 at 30,000 a second; 39,108 at 40,000, on a host that could not serve that without the fault either |
| stopped 90% | 129,669, and it stayed | 10 and 0 in two faults, at 30,000 a second; it made way after 0.7 and 0.9 s |

### Four faults that seemed not to settle

[One run](runs/release-6-under-one-generator.md) of `workloads/slow.json` had a settled p99 of 31 to 82 ms in four faults. We played those four again at 40,000 a second on one
32-core machine, and read the nodes' histograms in every second. The last two rows have the fix of [bug 3360](bugs/3360-clients-go-back-to-a-distant-gateway.md). All was served, with clean audits.

| data | calm p99 | the leader is 10 ms away | is stopped 50% | a follower is 80 ms away | a gateway is | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| in memory; does not count | 22.0 | 12.6 | 10.9 | 10.8 | 9.9 | 4.2 |
| on disk | **41.0** | 10.4 | 9.7 | **165** | **25.8** | 0.2 |
| on disk | 9.2 | 9.4 | 9.7 | 8.7 | 9.3 | 0.5 |
| in memory | 7.5 | 8.6 | 8.3 | 8.3 | 7.9 | 0.1 |

**Nothing waits for a distant follower, and no fault leaves a lasting cost.** The 165 ms are from two seconds in which all three sequencers had slow
fsyncs on their shared disk. The same run had a p99 of 87 ms in a second with no fault, and its slow stretch went on into the gateway's fault. The earlier run kept no such figures, so that the disk caused its
misses too is only likely. The fix of bug 3360 does not explain the better rows: in no run did a client go back.

The lead moved after 1.6 to 2.1 s. Clients left the distant gateway only after 2.1 to 2.5 s, since the leader needs four rounds of 300 ms, and a
client probes once a second. If that slips past 3.2 s, the settled p99 is that gateway's 80 ms, which may be the 82 of the earlier run. We tried to report the
floor of all round trips too, which rises within 400 ms. But a gateway that is slow for only 600 ms would then lose its clients, and a test rightly forbids that.

## Wrong guesses

- A write's time was the time since the write before it had ended. A late report of that one made it look short, and the floor found
  those samples: fsyncs of 5 ms moved nothing.
- A follower could not win if the old rule thought it short of cores. On a busy host it always did, so a distant leader stayed.
- Stalls counted only while cores were idle. On a busy host, a leader that ran for 2 ms in every 32 then kept the lead.
- Clients that had probed in vain waited up to 16 s before they looked again. Noise was enough to get them there.
- The long handicap followed any recovery within 1.25 s. Two faults of 2.5 s then left the third leader without a successor.
- Between regions, the leader took the round trip for a full link, and [shared its work](sharing.md), which adds hops.
- An overloaded leader could go by its last reading of stalls alone. On a host with a load of 170, the lead then went round in 2 s.
- Any gain that came and went could add up. A busy leader then made way for 6 ms, in two runs on a noisy host.
- On a machine with no idle core, a process that uses over a quarter of one has caused its own stalls. A leader that was stopped 90% of the
  time used about that, and stayed in two faults of six. To compare with its recent use flickered too (committed, and reverted). Such
  stalls now count if they fill half of the time.
- The patience could run on the replica's own clock. That stands still in a stall, so a starved leader took four times as long.
- A gateway without a leader gave `maxBlocksAhead` no allowance, also in a hand-over.

## What is left

- A request for the next block only is refused once it has waited for 1 s, as it can behind a leader that hardly runs.
- On a machine with no idle core, a leader that is stopped for only half of the time stays.
- A leader that shares one core with four busy loops made way in one trial of two. In the other, work of low priority left its followers
  no idle core either, and its p50 rose from 1.3 to 5.3 ms.
- A gateway that is stopped for 10 ms in every 20 is at the threshold, since the leader's own jitter is 3 to 5 ms on a busy host. Its
  clients left, came back, and left again. At 16 ms in every 20 they stayed away.
- Clients leave all at once. On 18 busy cores one gateway served only 32,000 of 40,000 requests a second, and refused the rest, as it
  would after the other's death.
