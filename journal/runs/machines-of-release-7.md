# Release 7 on separate machines

**Forwarding the legs through followers, the *couriers*, was [undone](../the-leaders-link.md#why-the-couriers-were-undone) in `979a69bc`.** The leader sends 2,300 bytes a request again.
So the runs with couriers, among them all "after the changes", are not of the final build.

## The questions

On one machine the nodes share their cores and one disk, and no link is ever full. Bugs 3240, 4103 and 4104 never showed there. So only separate machines can answer these:

1. Where does the time go at 40,000 a second and near the ceiling, beside the floor? What sets the ceiling: the leader's link, its loop, a gateway or the tunnels?
2. What is served in each second at 1.5 and 3 times the capacity, with and without a failover, and how soon is all normal (4104)? Why do refusals outlast a one-way cut (4103)?
3. Does a chain go on after its host's clock was an hour ahead (4100)?
4. What does each change to the leader's link and to overload gain, and does it hold under faults at full load, and beside release 6's nodes?

## The machines and the method

Twenty virtual machines of [the same kind as before](../machines.md#the-machines), with BBR and a round trip of 2 ms at best: sequencers with 8 cores, five gateways with 6,
three hosts of chains with 4, members with 3, five generators with 5, and one for the audits. At any time, the hosts of four to eight of them withheld 1 to 4 cores, so single runs differ widely.
Each run has a new network and seed, steady.json's mix, and a ramp of 5 s. We sampled the kernel's counters and the nodes' metrics every second.
The generators cannot triple the natural ceiling. So in the *capped* runs, each sequencer's link carries 112 MB/s each way.

## Where the time goes, before the changes

The build is `40516146`. Each column is one run. Times are in ms, as "typical / the slowest 1%".

| offered each second | the least | 40,000 | 100,000 | 170,000 |
| --- | --- | --- | --- | --- |
| **a receipt** | **6.7** | **21 / 65** | **36 / 145** | **194 / 1,552**, with 10 s at 40,000 |
| served | | all | all | 135,000 |
| the floor, by generator | | 18 to 23 / 158 to 166 | 19 to 24 / 147 to 169 | 59 to 291 / 562 to 1,300, at 200,000 |
| the busiest gateway decodes, with the wait for that | 0.1 | 0.4 / 4 | 0.4 / 3 | 10 / 608 |
| from there to the leader and back, with all rows below | 4.6 | 15 / 48 | 23 / 73 | 134 / 355 |
| the frame waits for an entry | | 0.4 / 2.6 | 0.3 / 7 | 1.2 / 82 |
| **a majority fsyncs it** | 2.4 | 5.3 / 20 | 11 / 34 | **34 / 119** |
| (one write, within that) | 0.4 | 1.1 / 4.8 | 0.9 / 5.6 | 2 / 26 |
| it waits for a permit | 0 | 0 / 0 | 0 / 20 | **22 / 89** |
| the book decides; the leader signs | 0.2 | 0.3 / 2.1; 0.4 / 2.8 | 0.5 / 3.6; 0.4 / 3.9 | 1.1 / 7; 0.9 / 16 |
| the leader's MB/s out; the floor's | | 96; 49 | 237; 121 | 331; 233 |
| its loop is busy; the book within that | | 43%; 24% | 61%; 42% | 77%; 57% |

The least is [counted as before](../where-the-time-goes-on-machines.md#the-table). Each cell below has the cores that **computed / ran the kernel / waited for the disk / were withheld / were idle**.
The kernel's share is mostly sending and receiving. The tunnel's process took 0.4 to 0.6 cores of the leader, and up to 0.9 of a gateway.

| | 40,000 | 100,000 | 170,000 |
| --- | --- | --- | --- |
| the leader, of 8 | 1.5 / 1.8 / 0.2 / 2.0 / 2.4 | 2.7 / 1.8 / 0.3 / 0.7 / 2.4 | 3.5 / 2.1 / 0.2 / 0.3 / 1.8 |
| the quicker follower, of 8 | 0.4 / 0.7 / 0.2 / 0 / 6.8 | 1.0 / 1.1 / 0.3 / 0.7 / 4.8 | 1.1 / 1.3 / 0.2 / 0.3 / 5.1 |
| the busiest gateway, of 6 | 1.0 / 1.6 / 0 / 0.6 / 2.7 | 1.7 / 1.9 / 0 / 0 / 2.3 | 2.3 / 1.8 / 0 / 0.7 / 1.1 |
| a member, of 3 | 0.4 / 0.6 / 0.1 / 0.3 / 1.7 | 0.7 / 1.0 / 0.1 / 0.8 / 0.4 | 0.8 / 1.4 / 0 / 0.5 / 0.2 |

**Why the last were last.** At 40,000, slower machines: gateways whose hosts withheld 3 cores waited 22 to 25 ms for the leader, and the others 14 to 16. Most of a receipt's time is hops, as the floor's is.
**The ceiling** was 135,000, and 170,000 to 190,000 in a run on calmer hosts. The leader's link and its loop end together, and neither a tunnel nor a gateway was full.
Entries wait for the link, and permits behind them. When a slower sequencer led with one follower, it sent only 200 MB/s, and its loop was 73 to 95% busy at 130,000 to 145,000.

## The first set: every run

It took 33 minutes and 57 core-hours. Every audit was clean, and no promise broke. Rates are in thousands a second.

| build | load and faults | result |
| --- | --- | --- |
| `40516146` | 40; 100; 170 | The table above. |
| `40516146` | 100 | 89% served, at 25 / 99 ms. One host had chains with 54% of the legs, and lost 2 of its 4 cores, so they lagged. We spread the chains evenly afterwards. |
| the floor | 40; 100; 200 | The table above. |
| the floor | 100, capped | About 90, which fills the link. |
| `40516146` | 210 for 18 s; the leader is killed in the tenth | 154 194 193 184 180 170 184 165 102, then 139 131 124 129 121 110 139 98 120. The gap was 108 ms. All was normal 1 s after the flood. One gateway refused 30 to 40 and served 15 to 20, while another refused none and served 35 to 40. |
| `40516146` | 75, capped; a follower is killed for 5 s | 41 42 48 49 50 47 51, and so on. Receipts took 58 / 1,995 ms. **While the follower caught up: 12 26 15 18.** We had meant to kill the leader. |
| `40516146` | 150, capped; the same | 42 42 51 53 54 54, and so on; 82 / 1,405 ms, most of it in the gateways' queues. In the catch-up: 19 25 19 18 20, while it took 70 to 116 MB/s. |
| `40516146` | 150, capped; the leader is killed for 5 s | 43 44 47 54 54 54 53 54 50, then 63 65 61 59 59, and in the catch-up 47 8 9 32. Receipts took 98 / 1,667 ms. Normal 1 s after. One more such run was lost to a mistake in our script. |
| a first trial of the leader's grants | the same | 42 51 46 49 50 50 50 50 47, then 47 52 59 58 39, and 41 16 14 17 26 42; 208 / 1,851 ms. The new leader granted too much: frames waited 102 / 927 ms. |
| `40516146` | 40; six one-way cuts of 6 s, which all hit followers | Nothing refused; 13 / 42 ms. |
| `40516146` | 40; four one-way cuts of the leader, while one follower is stopped 20 ms in every 50 | Nothing refused. The longest gap was 347 ms. **So bug 4103 did not repeat.** |
| `40516146` | 30, capped; the host of two chains is an hour ahead for 3 s | Nothing refused, and all nodes ready. **The fix of bug 4100 holds.** |
| `50d6022b`, in which followers forward the legs | 100 | All served, at 36 / 108 ms, with 2,041 bytes a request against 2,296. The leader took legs back 12 times a second. |
| with a first trial of passing entries on | 100 | 93.5% served, at 97 / 870 ms, with 1,976 bytes. Its leader's host withheld up to 2.6 cores. |
| the same | 100, capped | 67 served, with 1,500 bytes, and 1,200 at 30. |

## The second set: the changes, each by itself

It had 18 machines, with four gateways and four generators. *Capped* now means 87 MB/s. The lead was handed to the same sequencer before each run. Every audit was clean, and no promise broke.
[The leader's link](../the-leaders-link.md) and [the grants](../grants.md) describe the designs. Trials that did not land have no commit here.

### The leader's link, at 100,000 a second

The rows are in the order of the runs. The floor, after the third, had a p50 of 9 and a p99 of 46 ms at three generators, and 30 and 153 at one whose host was starved.

| build | served | receipts, ms | replication, ms | the leader's bytes a request | hosts |
| --- | --- | --- | --- | --- | --- |
| legs and entries passed on, second trial | all | 36 / 291 | 10 / 47 | 1,220 | |
| `40516146` | all | 24 / 109 | 7 / 17 | 2,291 | |
| the second trial | all | 45 / 359 | 13 / 78 | 1,324 | a starved follower passed many entries on |
| the third trial, which prefers the quicker follower | 99.6% | 27 / 128 | 8 / 53 | 1,340 | a starved chain |
| only legs, with that trial's patience | 98.5% | 26 / 545 | 7 / 25 | 1,946 | a starved chain and generator |
| `40516146` | all | 19 / 125 | 4 / 15 | 2,300 | a starved chain |
| the third trial | all | 25 / 98 | 7 / 22 | 1,081 | |
| only legs, as in `049c29c5` | all | 30 / 285 | 9 / 82 | 1,824 | we stopped a chain 40% of the time for 10 s; the leader lost 1 core |
| `40516146` | 74% | 109 / 1,606 | 27 / 221 | 2,252 | the same, but the leader lost 2.7 cores, so it compares with nothing |

At 40,000, the second trial took 10.9 / 27 ms with 1,064 bytes, and `40516146` took 10.8 / 22 with 2,332.

These runs found two faults of the forwarded legs, which `049c29c5` mends. The leader took any late Pong for a slow follower, and sent the legs again itself.
So a starved chain got 24 to 38% of its legs twice, against 3% before, and lagged. And a leader whose own link was full took the legs back just when it could least afford them.

### Floods

The leader is killed at the bar, and stays dead unless the row says otherwise. Rates are thousands served in each second of the flood. All was normal within 1 s of its end, except in the third row.

| build | offered | served | receipts, ms | gap, ms |
| --- | --- | --- | --- | --- |
| grants, as in `24d55f8e` | 75, capped | 35 38 43 46 41 42 40 41 40 38 \| 54 56 55 56 54 55 52 | 87 / 821 | 86 |
| the same | 150, capped | 32 43 43 45 45 49 47 45 42 42 \| 57 51 57 50 57 57 53 | 109 / 721 | 125 |
| with the mended legs; the old leader returns after 8 s | 150, capped | 30 43 45 50 52 54 51 52 52 51 \| 56 60 62 60 68 64 65 72 56 **24 3 9 5 4 4 8** | 118 / 2,613 | 821 |
| grants, as in `24d55f8e` | 200 | 149 175 154 158 144 171 142 144 134 148 \| 131 108 120 115 108 107 101 | 106 / 762 | 18 |
| `d4546299` | 200 | 121 142 137 125 137 131 149 130 \| 126 127 121 143 168 159 138 | 87 / 571 | 62 |
| with wider grants | 200 | 158 165 151 158 146 93 124 127 \| 139 134 128 131 127 105 113 | 134 / 530 | 49 |
| `d4546299` | 200 | 141 141 138 168 159 174 169 160 \| 105 137 143 123 128 105 129 | 109 / 727 | 137 |
| with wider grants | 200 | 143 185 175 156 180 188 161 156 \| 106 133 127 122 113 122 112 | 146 / 662 | 84 |

Wider grants served the same, 139,000 on average, and doubled the wait for the leader. The third row is [bug 4553](../bugs/4553-a-catch-up-fills-the-leaders-link.md).

### Faults

| build | load and faults | result |
| --- | --- | --- |
| the second trial of the link | 70: followers paused, killed, emptied and starved; the leader paused, and twice killed beside a paused follower | 0.4% refused, all when the leader died as a follower woke from 4 s. That gap was 1.2 s. |
| the same | 60: cuts between followers, from them to the chains and from the leader to one; a follower's slow link and disk; loss of power on the leader, then on all sequencers | Refusals only for 3 s and 8 s after the losses of power. The longest gap was 3.5 s. |
| grants | 60: one gateway 150 ms away, one on a slow link, one-way cuts between the leader and gateways; 20 ms of delay, 2% loss and slow disks on all sequencers | 1.8% refused: with the slow disks, while the leader's host withheld up to 4 cores, and for 4 s by the distant gateway. |
| grants, beside release 6 in every role | 50 to 170: the leader is killed, and four nodes are upgraded | Outside the floods, 6,000 were refused, when a chain restarted. In a flood, release 6's gateways served about twice as much as the new ones. |
| `5f720cea`, with both changes | 60: one gateway 150 ms away; one-way cuts from sequencers to the chains, of the leader, and of a follower; loss of power on all sequencers | The cuts refused nothing. The distant gateway refused for 3 s. The loss of power left a gap of 2.9 s, and refusals for 7 s. |
| the same | 170: a gateway paused, one killed, the leader paused, a follower killed. Then 70: the leader killed as a follower wakes from 4 s; a disk emptied; a chain killed | 98 to 188 served in each second of the flood, and 1 to 3 refused in the 3 s after it. The longest gap was 1.1 s, at the leader's death. |
| the same, beside release 6 in every role | 50 to 170, and 70: release 6's leader is killed, a follower paused, two nodes upgraded | Outside the flood, 8,000 were refused, when a chain restarted. In it, 52 to 80 were served, by a leader of release 6 that had lost 3.3 cores. |

The distant gateway is no fault of the grants: `40516146` refused as much in the same case, 23,000 requests in 4 s. We did not find the cause. It may be TCP, which needs seconds to fill a longer path.

### The catch-up

These two ran in turn, with 150 offered on capped links, and the old leader back after 8 s. The rates begin 2 s before the dip, and the flood ends at the bar.

| build | served | needless changes of leader | gap, ms | receipts, ms | normal after the flood |
| --- | --- | --- | --- | --- | --- |
| pacing, as in `4d8dc3ff` | 55 59 25 25 17 24 25 18 22 \| 27 31 **15 7 13** 30 | 0 | 363 | 128 / 1,034 | 6 s |
| `5f720cea` | 69 58 **13 7 1 5 6 9 6** \| 33 30 30 30 | 1 | 1,120 | 130 / 1,831 | 1 s |

In the earlier run, the returning replica received 66 to 74 of the 87 MB/s, and the follower that made the majority 5 to 12.

## Where the time goes, after the changes

The build is `d851c934`, which lacks only the pacing of those changes. The runs at 100,000 were in turn with the floor and with `40516146`. Two generators' hosts withheld 1.4 to 3 of their 5 cores throughout.

| offered each second | 40,000 | 100,000 | 100,000, again | `40516146` at 100,000 |
| --- | --- | --- | --- | --- |
| **a receipt** | **14 / 60** | **19 / 84** | **28 / 762** | 18 / 112 |
| served | all | all | **96%** | all |
| the floor, by generator | 6 to 19 / 21 to 58 | 8 to 28 / 29 to 104 | | |
| from the busiest gateway to the leader and back | 6.8 / 16 | 10 / 24 | 14 / 331 | |
| the frame waits for an entry | 0.3 / 1.3 | 0.3 / 1.5 | 0.4 / 11 | 0.4 / 2.0 |
| a majority fsyncs it | 3.2 / 7.4 | 4.6 / 13 | 6.8 / 48 | 4.7 / 13 |
| it waits for a permit | 0 / 0 | 0 / 1.3 | 0 / 17 | 0 / 0 |
| the book decides; the leader signs | 0.2 / 0.9; 0.2 / 0.8 | 0.3 / 1.3; 0.2 / 1.2 | 0.3 / 2.5; 0.3 / 2.4 | 0.3 / 1.6; 0.2 / 1.4 |
| the leader's bytes a request | 1,754 | 1,724 | 1,776 | 2,300 |
| its loop is busy | 45% | 55% | 57% | 58% |
| its cores, as above | 1.7 / 1.8 / 0.3 / 0.3 / 3.7 | 2.2 / 1.8 / 0.3 / 0.1 / 3.4 | 2.2 / 1.7 / 0.3 / 0.7 / 2.8 | 2.3 / 1.9 / 0.3 / 0.3 / 3.0 |

The slowest requests of the first two runs spent most of their time outside the gateway's wait for the leader, and the floor's were slowest at the starved generators.
In the third, the leader's host withheld 2.7 to 2.9 cores for two seconds, in which 65,000 a second were served.

## The answers

The two sets took 130 core-hours. All 48 audits were clean, and no promise broke. One more run was lost before its audit.

1. Up to 100,000 a second, the time goes into hops and starved hosts. The ceiling is 135,000 to 190,000, by the hosts, before the changes and after. The leader's link and its loop set it together.
2. Before, a flood's receipts took 1.1 to 2.0 s at p99, and gateways were served unevenly. With the grants they take 0.6 to 0.8 s, and all is normal within 1 s, unless a sequencer returns. Bug 4103 repeated on neither build.
3. Yes, in one run.
4. By target:
   - **90% of what the floor carries, up to 100,000: met**, with all and 96% served. `40516146` met it too, in four runs of six. The other two had a starved chain and a starved leader.
   - **1,200 bytes a request: missed**, with 1,720 to 1,780. The trials that passed entries on sent 1,060 to 1,340, and did not land. On a full link, the forwarded legs raise the rate from about 43,000 to 52,000, against the first version of them.
   - **90% of the capacity in every second of a flood: missed.** On capped links, the worst second after the first had 65 to 86% of the best with both followers, and a leader's death mostly made no dip.
     Without a cap, the worst second had 58 to 72% of the best. A sequencer that returns still costs over half of the rate on a full link, with pacing too.
   - **Normal 2 s after a flood: met**, except around such a return: 3 and 6 s on full links, and 3 s in the flood with four faults.

Not tested: 1.5 and 3 times the uncapped ceiling, floods with losses of power, empty disks of members, EVM chains, and runs of over 100 s.
