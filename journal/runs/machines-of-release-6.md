# Release 6 on separate machines

## The questions

One 32-core machine is exhausted at 100,000 requests a second: the nodes take 19 cores and the load 5, and p99 is 532 ms.
It also keeps its page cache when a node is killed. So only separate machines can answer these:

1. Where is the ceiling now that [frames take one path](../one-path.md), and what sets it? How does p99 compare with the floor's?
2. Are memory, disk, verdicts and latency flat for an hour at 100,000 a second, with 30 million accounts?
3. What share of a surge of 300,000 a second is served when the leader dies in it?
4. Does a loss of power, of one zone and of all, lose no receipt now that receipts leave at the commit?

## The first set: the ceiling

Twenty machines for 8 minutes: sequencers with 8 cores, five gateways with 5, and members, chains and six generators with 4. They are
of [the same kind as before](../machines.md#the-machines). Their hosts withheld about a fifth of the time, and up to 3.5 cores of a sequencer. Bare TCP carried
155 MB/s to one machine, and 450 to five. Each run had steady.json's mix for 12 to 15 s. The audits of release 6 were clean; release 5's run was not audited.

| build | offered | served | p50, p99 of the receipts, ms |
| --- | --- | --- | --- |
| the floor | 100,000 | all | 21 to 61; 152 to 654, by generator |
| `f07665fc` | 40,000 | all | 31; 139 |
| `f07665fc` | 100,000 | **56,000** | 423; 1,081 |
| `f07665fc` | 100,000 | **53,000** | 451; 1,053 |
| release 5 | 100,000 | 62,000, rising to about 85,000 | about 250; 420 to 1,100 |

So deleting the second path did lower the ceiling on such links. The leader sent 2,260 bytes a request, and used 2.5 cores at most. Replication took
85 ms, so each entry was too slow to be its own permit, and paid 39 ms more.

## The second set: a long run that met a limit

Fifteen machines with 59 cores, for 35 minutes, ran `3980739c` at 40,000 a second, since the first set could not carry 100,000. The run had 30 million accounts,
`retain_mib = 1500`, and one subscriber to `sequenced`. **We had forgotten that an account has a row on each of six chains.** After 1,064 s
the rows reached `max_accounts`, and 71% of the requests were refused from then on. We ended the run after 32 minutes, with no audit. A workload now sizes that setting.

Until then nothing was refused, and no promise broke. The lead moved once, off a slower machine.

| | after 12 minutes | after 18 | after 28 |
| --- | --- | --- | --- |
| a sequencer: memory and disk, MiB | 2,140; 1,720 | 2,780; 2,170 | 2,790; 2,080 |
| a member | 340; 14,200 | 300; 16,000 | 340; 15,500 |
| an oracle | 200; 3,020 | 170; 3,000 | 170; 2,040 |
| the busiest chain | 860; 2,350 | 1,140; 2,690 | 1,070; 2,810 |
| a gateway's memory | 250 | 250 | 280 |

So memory follows the rows, at 56 bytes each in a sequencer, and nothing else grew. By quarters of those 17 minutes, one generator's median p50 was 19, 20, 17 and 17 ms, and its median p99 52, 51, 47 and 43.
Another's rose from 41 to 65 and from 119 to 192, on a host that withheld half of its cores.

## The third set: a surge, and losses of power

It had the first set's sizes, for 9 minutes. Its hosts were busier: they withheld 3 to 4 of the 8 cores of two sequencers. Every audit was clean, and no promise broke.

| build | offered | served | p50, p99 of the receipts, ms |
| --- | --- | --- | --- |
| the floor | 100,000 | all | 137 to 156; 1,018 to 1,268, by generator |
| the floor | 80,000 | all | 18 to 61; 713 to 1,706, by five of the generators |
| `c439588b` | 100,000 | **40,000**, and 18,000 in the worst seconds | 231; 1,667 |
| `3f65e979` | 40,000, before the surge | 97% | |
| `3f65e979` | 150,000 for 15 s | **47,000** | |
| `3f65e979` | 40,000, after it | 99.3% | |

The leader was killed 10 s into the surge, which left a gap of 227 ms. From one second after the surge, at most 0.3% were refused in any second, and that went on to the end.
**We serve about half of what the floor carries there**, where the goal is 90%. The leader sends 1.9 times the floor's bytes. We did not borrow machines for 300,000 a second,
since more gateways cannot widen the leader's link.

At 30,000 a second, on `3f65e979`, a third of the machines lost power for 6 s, later another third for 5 s, and then all 14. Each loss dropped all unsynced writes, the anchors' too.
Each third had a sequencer, a member, and chains with a third of the legs. The requests that needed none of those chains were served throughout, which was half of all.
After the loss of all, the gap was 5.6 s, of which 3 passed before the nodes were started. They needed no command. All 2.1 million promises were honored.

## The answers

1. The ceiling there is 40,000 to 56,000, against about 85,000 for release 5 and 100,000 for the floor. We blamed the leader's link, but see [the fourth set](#the-fourth-set). At 100,000, p99 is 1.3 to 7 times the floor's, for the half that is served.
2. Not answered. For 17 minutes at 40,000, only the rows of accounts grew.
3. Not run. Of 150,000 a second, 31% were served.
4. Yes, in one run.

Followers could deliver the legs, which would take 31% of the bytes off the leader. They lack the gateways' hints, so chains would have to recover each sender in full, and a slow follower
would delay its chains. We did not build that.

## The questions of the fourth set

The answers above blame the leader's link, and nothing proved that: at 56,000 a second it carried a quarter of what bare TCP did.
One machine has no such links, so only separate machines can answer these:

5. Where does the time go there, at 40,000 and at 100,000 a second? Is the ceiling set by bytes, by a window, by the disks or by the hosts?
6. What does each change gain by itself, and how near is the ceiling then to the floor's? What share of a surge is served when the leader dies in it?
7. Question 2 again, at the highest rate that the machines carry with slack.

## The fourth set

It had two groups, of 20 to 33 machines for an hour, and of 20 for the long runs. The hosts were calmer than before, and the unchanged release served all of 100,000 a second.
[The table](../where-the-time-goes-on-machines.md) has the short runs, the cause of the lost rate, and its fix. Three more were void, since generators failed or missed their start, and one was stopped before its history was whole.
In one run, release 5 served 69,000 of 100,000, because a chain lagged.

### The surge

With five gateways the floor carried 250,000 a second, at a p50 of 23 ms and a p99 of 190, and failed at 300,000. With ten it failed at both. So we ran surge.json at five sixths of its rates, with ten gateways
and twelve generators, on `4ba3b961` with the fix (seed 457859). **It served 72%, and its audit failed for a gap of 6.2 s** ([bug 3340](../bugs/3340-a-starved-follower-makes-a-failover-slow.md)). All 6.6 million promises were honored.

| seconds | offered each second | served |
| --- | --- | --- |
| 10 to 40 | 83,000 | all, at a p50 of 20 ms and a p99 of 63 |
| 40 to 43 | up to 250,000 | 95% |
| 43 to 53 | 250,000 | **150,000**, which is 60% of the floor's rate |
| 53 to 58, in which the leader dies | 250,000 | 34% |
| 58 to 78 | 83,000 | 70% |

### The first try at the hour

It ran at 100,000 a second with `retain_mib = 1500`, which had fitted at 40,000. **The members' disks of 24 GiB were full after 20 minutes.** We had not counted the two checkpoints of each chain's accounts,
which had reached 6.8 GB, nor that the record keeps what a claim needs, which is 6 GB at this rate. No chain got promises for about 70 s, and for some more spells later, and no log said why.
We restarted the members in turn to move their records to a second disk. That went wrong, all three stopped with `no space left on device`, and we ended the run after 29 minutes, with no audit.
The first generator had seen 143.9 million promises honored, and none broken. Its subscriber [could not keep up](../bugs/3341-a-subscriber-to-sequenced-falls-behind.md).

### The hour

`7492e213` with the fix ran for an hour at 100,000 a second, with 30 million accounts and `retain_mib = 1000`. It had 20 machines: sequencers with 8 cores, four gateways and four machines for chains and oracles with 6,
members with 4, and six generators. One subscriber to `sequenced` read one chain's 15,000 promises a second, and kept up throughout. The lead never moved, and no node was restarted.

| after minutes | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| the chains' rows of accounts, in millions | 65 | 104 | 128 | 144 | 154 | 161 |
| the leader: memory and disk, MiB | 3,780; 3,490 | 4,460; 4,140 | 4,570; 4,480 | 4,620; 4,720 | 4,670; 4,850 | 4,700; 5,050 |
| a member | 530; 18,200 | 510; 22,300 | 480; 24,800 | 530; 27,100 | 480; 28,400 | 610; **29,800** |
| an oracle | 410; 7,400 | 370; 7,430 | 420; 7,520 | 410; 7,540 | 320; 7,450 | 390; 7,560 |
| the busiest chain | 1,420; 2,340 | 1,790; 2,940 | 2,020; 2,710 | 2,140; 3,590 | 2,190; 3,460 | 2,110; 2,470 |
| the memory of the subscriber's gateway | 510 | 510 | 500 | 480 | 440 | 510 |
| the leader's outstanding promises, in thousands | 123 | 124 | 124 | 125 | 125 | 127 |
| its loop is busy | 61% | 65% | 63% | 61% | 60% | 64% |
| the second generator's median p50; p99 of 2 s, in ms | 20; 55 | 17; 40 | 20; 44 | 19; 47 | 20; 56 | 17; 37 |

Latency and verdicts were flat, and so were gateways and oracles. Sequencers and chains grew ever more slowly, with the rows. **A member's disk was still growing by 140 MiB a minute**, and had 650 MiB left.
Its checkpoints, two of each chain, had reached 11,300 MiB. They should stop growing at 180 million rows, but we did not see that.

In most minutes nothing or under 0.4% was refused, mostly as `chain_lagging`. In minutes 1, 2, 41, 42 and 49 to 51, the gateways refused 2,000 to 33,000 tries a second. In the first four of those, a host withheld 1.3 to 3 of the busiest
gateway's 6 cores, and in the others, 2 to 4 of a follower's or a chain's. So four gateways leave too little slack on such hosts.

When the load ended, the first generator had seen 357.2 million promises honored, and none broken. **The hour was not audited.** Its histories had about 64 GB, and our time ran out when the audit had read 49, after 8 minutes. An audit says nothing before its end.

## The answers of the fourth set

5. At 100,000 the time goes into the leader's links. The ceiling is its loop and its link together, and no window or disk.
6. The fix gains 8 to 12%. The ceiling is about 150,000, which is 60% of the floor's, against a goal of 90%. Of a surge to 250,000, 72% were served, and the failover in it took 6.2 s.
7. Yes for latency, verdicts and nearly for memory. Not yet for the members' disks.
