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
