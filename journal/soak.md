# The soak, and a machine that slows down

Half-hour runs missed 15 ms for reasons that lay mostly in the virtual machines: slow memory once the page cache is
large, a disk that slows down, a stall every two minutes, and a suspension. We changed one thing, which still holds:
logs other than a replica's drop their old segments from the page cache. [late-entries.md](late-entries.md) and
[log-has-the-disk.md](log-has-the-disk.md) later dealt with the slow disk.

## The problem

steady.json stayed under 15 ms. But in two runs, soak.json began to miss that target after five or six minutes, in
stretches of some seconds.

## A wrong guess

The slow stretches were about as long as it takes to free a pruned log, so we [stopped freeing files](reuse.md). The
next soak, at `1d26c9f`, was good for 380 s and then as bad as before. It had a p99 of 27.4 ms, 66 ms in the worst 10 s,
and only 1,295 of 1,800 seconds under 15 ms. Stolen time was not the cause either, because it was only 0.09 cores on
average.

## What we saw

We read the kernel's counters each second.

- The change was sudden. It came when the page cache held 35 GiB, beside about 17 GiB that the processes held.
- From then on, the same work took a fifth more CPU, and nearly twice as much for 3 s in every 14 s. Checkpoints came
  every 21 s, and the disk was no busier than before.
- **With all nodes stopped**, a loop that touches each page of a gibibyte took 7 ms, but 20 to 39 ms for some seconds in
  every 14 s.
- That pattern went on after we had freed the page cache. Ten minutes later it had stopped, and the loop took a steady
  5 ms.

So the pattern does not come from Keelhaul. We infer that the host begins to scan a virtual machine's memory once the
machine holds some 50 GiB, page cache included. We cannot observe the host.

## The test

We ran the same soak at `596e817`, on seed 2, beside a script that kept the page cache small (`posix_fadvise` with
`POSIX_FADV_DONTNEED`). The script made Linux drop all but the newest three segments of the logs of the chains,
settlement and the oracles, and of the bench's history. The cache stayed near 17 GiB, where it had grown to 56 GiB.

The slowdown never came. The run had a p99 of 9.5 ms, **12.9 ms in the worst 10 s**, and 1,756 seconds under 15 ms. That
is only one run, and the host may simply have been quieter. The tail latency still crept up in the last ten minutes, so
there is little slack.

## The change in the nodes

Since `814e903`, every log except a replica's keeps only its newest eight segments in the page cache, and the cache then
stays near 21 GiB. Three soaks with that change had no lasting slowdown at that point. But only one of them stayed under
15 ms:

| seed | p99, ms | worst 10 s, ms | seconds over 15 ms, by sixths of the run | the host |
| --- | --- | --- | --- | --- |
| 1, at `814e903` | 9.3 | 13.1 | 7, 1, 3, 2, 2, 1 | the memory loop took 9 ms before the run |
| 2, at `0a3b4de` | 11.3 | **16.5** | 54, 11, 10, 12, 1, 0 | it took 13 ms before, and 7 after |
| 3, at `0a3b4de` | **17.4** | **30.6** | 9, 12, 88, 188, 132, 161 | it stole up to 6.5 cores, and 0.31 on average, against 0.03 in the others |

Seed 2's slow seconds came at the start, so they are not an effect of a long run. In seed 3, the p99 exceeded 15 ms in
9% of the seconds with under 0.1 cores stolen, and in 80% of the seconds with over 0.5 cores stolen. The design has too
little slack for such a host.

**The cost** comes at a restart, which must now read the old segments from the device in order to check them. We ran the
old and the new code alternately, three times each, and killed nodes after 107 s of load. With the new code, a node was
ready at most 0.4 s later in two of the pairs. In the third pair it was up to 1.3 s later, but there the new code lost
15 cores to the host. The reads also delay receipts. When all three settlement members restarted on the sequencers'
disk, one second had a p99 of **105 to 162 ms**, against 14 to 34 ms before. A chain's restart gave 42 to 66 ms, against
10 to 27 ms. When the record has reached its full retained size, there is about twice as much to read. Checking old
segments only when they are first read would avoid that cost, but we have not built it.

## A disk that slows down

On another machine of the same kind, two soaks at `b18effb` had a p99 of **723 and 909 ms** in their worst 10 s, with a
median of 4 ms. The first soak lost at most 1.4 cores to its host, and in its last 25 minutes three sleeping threads of
real-time priority never woke 20 ms late. The slow seconds came in stretches of up to a minute, about every two minutes.
In one stretch that we watched, the nodes wrote a steady 220 MB/s, and the device's mean time for a write rose from
0.09 ms to between 0.2 and 1.0 ms.

So we ran a bare probe with no node, once in each variant, for 250 s. Three processes each wrote and fsynced 28 kB every
millisecond, and we counted the time of the second process to finish.

| probe | p99 by 10 s, ms |
| --- | --- |
| the three logs alone, 84 MB/s | 0.6 to 8.3 |
| beside 140 MB/s in pieces of 256 KiB, as from checkpoints, chains, settlement and oracles | up to 14.5 for 160 s, and then **19 to 58** |

So at times that disk misses 15 ms under the amount that sixteen nodes write, even with no node at all. That conclusion
rests on one run, and the first soak's last 11 minutes had no slow second. The probe did not reach the soaks' 700 ms, so
the nodes may add to the delay, and [resent frames](resends.md) may have done so. About half of the 140 MB/s is
checkpoints.

A soak at `4b15a68`, whose gateways do not resend frames that the leader holds, had **834 ms**. In the two stalls that
we examined, the device took only 116 to 136 MB/s, for one second and for four seconds, at 27 to 48 ms a write. We
estimate that the three logs alone need 95 MB/s, and chains, settlement and oracles wrote 95 MB/s more. So holding back
the checkpoints would probably not have been enough. Sixteen nodes need a better disk than that one, or more than one
disk.

A soak at `cbd2a79` had **741 ms**. Again the device took only 118 to 127 MB/s in the two worst stretches that we
examined. At one point all three logs waited 0.3 to 0.54 s for the device, and **591 promises broke**, which had
happened in no soak before. Their penalties were paid.

## A stall every two minutes

We stopped an earlier soak, which had the changes up to `aec1220`, after about 770 s, because we had profiled it and
compiled beside it. It had already missed the target by then: its worst 2 s had a p99 of 101 ms.

That machine also has one slow second every 120 s, with a p99 of 30 to 100 ms. The slow second keeps its place on the
wall clock from run to run, so no timer of ours causes it, and it delays the load generator too. We profiled the whole
machine across one such second (`perf record -a -g -e cpu-clock`). The profile showed 100 ms in which the kernel's time
went mostly to setting timers and waking threads, and both of those need the host. One such stall is 1% of a 10 s
window, so it can decide that window's p99. At `cbd2a79` the stall also appeared in smoke.json, at 500 requests a
second, and its place on the clock had moved since the suspension that the next section describes.

## A machine that is suspended

Just after that soak, during steady.json, the machine was suspended for 5 s and then for 55 s. A recorder outside the
nodes shows those gaps too. Each time, the wall clock jumped and the chains sealed their blocks. 5,914 promises broke
and their penalties were paid, and there was no receipt for 3.5 s, so **that audit was not clean**.

Afterwards, the first touch of new memory took 3 to 11 s a gibibyte, whereas warm memory took 0.05 s. Every run at full
load that we examined then had a p99 of 100 to 950 ms within its first 12 s, while the heaps were growing. `5c51ec9`
showed the same. [We have since traced that](cold.md).
