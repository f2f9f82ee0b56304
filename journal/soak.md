# The soak, and a machine that slows down

**Problem.** steady.json held 15 ms, but soak.json lost it after five or six minutes, twice, in stretches of some seconds.

**A wrong guess.** The stretches were about as long as it takes to free a pruned log, so we [stopped freeing](reuse.md). The next soak, at `1d26c9f`, was
good for 380 s and then as bad as before: p99 27.4 ms, 66 in the worst 10 s, and 1,295 of 1,800 seconds under 15 ms. Stolen time was not the cause either: it was 0.09 cores on average.

**What we saw**, from the kernel's counters, each second.

- The change was sudden. It came with 35 GiB in the page cache, beside about 17 that the processes held.
- From then on the same work took a fifth more CPU, and nearly twice as much for 3 s in every 14. Checkpoints came every 21 s, and the disk was no busier.
- **With all nodes stopped**, a loop that touches each page of a gibibyte took 7 ms, and 20 to 39 for some seconds in every 14.
- That went on after we had freed the cache. Ten minutes later it had stopped, and the loop took a steady 5 ms.

So the pattern is not ours. We infer that the virtual machine's host begins to scan its memory once it holds some 50 GiB, page cache included. We cannot see the host.

**The test.** The same soak at `596e817`, on seed 2, beside a script that told Linux to drop all but the newest three segments of the chains', settlement's and the
oracles' records, and of the bench's history (`posix_fadvise` with `POSIX_FADV_DONTNEED`). The cache stayed near 17 GiB, where it had grown to 56.

The slowdown never came: p99 9.5 ms, **12.9 in the worst 10 s**, and 1,756 seconds under 15 ms. That is one run, and the host may simply have been kinder.
The tail still crept up in the last ten minutes, so there is little slack.

**In the nodes**, since `814e903`: every log but a replica's keeps only its newest eight segments in the page cache, which then stays near 21 GiB. Three soaks then had no lasting slowdown at that point.
But only one of them held 15 ms:

| seed | p99, ms | worst 10 s, ms | seconds over 15 ms, by sixths of the run | the host |
| --- | --- | --- | --- | --- |
| 1, at `814e903` | 9.3 | 13.1 | 7, 1, 3, 2, 2, 1 | the memory loop took 9 ms before the run |
| 2, at `0a3b4de` | 11.3 | **16.5** | 54, 11, 10, 12, 1, 0 | it took 13 ms before, and 7 after |
| 3, at `0a3b4de` | **17.4** | **30.6** | 9, 12, 88, 188, 132, 161 | it stole up to 6.5 cores, and 0.31 on average, against 0.03 in the others |

Seed 2's slow seconds came at the start, so they are no effect of a long run. In seed 3, 9% of the seconds with under 0.1 cores stolen were over 15 ms, and 80% of those with over 0.5.
The design has too little slack for such a host.

**The cost** is at a restart, which checks the old segments from the device. We ran old and new alternately, three times each, and killed nodes after 107 s of load.
A node was ready at most 0.4 s later in two of the pairs, and up to 1.3 s in the third, where the new code lost 15 cores to the host. But when all three settlement members restarted on the sequencers' disk, one second had a p99 of **105 to 162 ms**, where it had had 14 to 34; a chain's restart gave 42 to 66, against 10 to 27.
With a full record there is about twice as much to read. Checking old segments only when they are first read would avoid that; it is not built.

## A disk that slows down

On another machine of the same kind, two soaks at `b18effb` had **723 and 909 ms** in their worst 10 s, with a median of 4 ms. The first lost at most 1.4 cores to its host, and three sleeping threads of real-time priority never woke 20 ms late in its last 25 minutes.
The slow seconds came in stretches of up to a minute, about every two. In one that we watched, the nodes wrote a steady 220 MB/s, and the device's mean time for a write rose from 0.09 ms to between 0.2 and 1.0.

So we ran a bare probe with no node, once each way, for 250 s. Three processes each wrote and fsynced 28 kB a millisecond, and the second to finish counted.

| probe | p99 by 10 s, ms |
| --- | --- |
| the three logs alone, 84 MB/s | 0.6 to 8.3 |
| beside 140 MB/s in pieces of 256 KiB, as from checkpoints, chains, settlement and oracles | up to 14.5 for 160 s, and then **19 to 58** |

So at times that disk misses 15 ms under what sixteen nodes write, with no node at all. That rests on one run, and the first soak's last 11 minutes had no slow second. The probe did not reach the soaks' 700 ms, so the nodes may add to it; [resent frames](resends.md) may have.
About half of the 140 is checkpoints.

A soak at `4b15a68`, whose gateways do not resend what the leader holds, had **834 ms**. In the two stalls that we read, the device took only 116 to 136 MB/s, for one second and for four, at 27 to 48 ms a write.
We estimate that the three logs alone need 95, and chains, settlement and oracles wrote 95 more. So holding back the checkpoints would probably not have been enough. Sixteen nodes need a better disk than that, or more than one.

A soak at `cbd2a79` had **741 ms**, again with the device at 118 to 127 MB/s in the two worst stretches that we read. Once all three logs waited 0.3 to 0.54 s for it, and **591 promises broke**, which no soak had done before. They were paid.

## A stall every two minutes

We stopped an earlier soak, with the changes up to `aec1220`, after about 770 s, having profiled it and compiled beside it. It had missed by then: its worst 2 s had a p99 of 101 ms.
That machine also has one slow second, with a p99 of 30 to 100 ms, every 120 s. It keeps its place on the wall clock from run to run, so no timer of ours makes it, and it delays the load generator too.
A profile of the whole machine across one (`perf record -a -g -e cpu-clock`) showed 100 ms in which the kernel's time went mostly to setting timers and waking threads. Both need the host.
One such stall is 1% of a 10 s window, so it can decide that window's p99. At `cbd2a79` it also came in smoke.json, at 500 requests a second, and its place on the clock had moved since the suspension.

## A machine that is suspended

Just after that soak, during steady.json, the machine was suspended for 5 s and then for 55: a recorder outside the nodes has those gaps too. Each time the wall clock jumped and the chains sealed.
5,914 promises broke and were paid, and there was no receipt for 3.5 s, so **that audit was not clean**. Afterwards the first touch of new memory took 3 to 11 s a gibibyte, where warm memory took 0.05.
Every run at full load that we read then had 100 to 950 ms within its first 12 s, while the heaps grow; `5c51ec9` had the same. [That has since been traced](cold.md).
