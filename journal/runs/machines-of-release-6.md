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

1. The ceiling there is 40,000 to 56,000, against about 85,000 for release 5 and 100,000 for the floor. The leader's link sets it. At 100,000, p99 is 1.3 to 7 times the floor's, for the half that is served.
2. Not answered. For 17 minutes at 40,000, only the rows of accounts grew.
3. Not run. Of 150,000 a second, 31% were served.
4. Yes, in one run.

Followers could deliver the legs, which would take 31% of the bytes off the leader. They lack the gateways' hints, so chains would have to recover each sender in full, and a slow follower
would delay its chains. We did not build that.
