# The figures that the documents gave at 818bb0a

These were measured on "the previous version", from before [the fixes](../changes-of-the-fixes.md#speed), unless
a line says otherwise. That version waited for two round trips fewer before each receipt, and its cut-off margin was
320 ms.

**The target is 40,000 receipts a second, with a p99 under 15 ms in every 10 s window.** That is stricter than G41,
which takes the p99 of a whole run. These pages call that rate the *full load*. The previous version met the target for
a minute on one machine whose host is not busy. Over half an hour its p99 was 11.5 ms, but **its worst window had
86 ms**. On separate virtual machines **one run in three** met it.

Virtual machines share their hosts, so each figure is shown with that of the *floor*. That is a program which moves
the same bytes along the same path, with an fsync on two of three replicas, and does nothing else. Every run had a clean
[audit](../../docs/bench.md). [Known issues](../../README.md#known-issues) lists the misses. The journal has
[each run](../runs/speed-figures.md) and [those on separate machines](../scale.md).

## Latency

Times are in milliseconds. "One machine" is a virtual machine with 32 cores and one disk, which runs all sixteen nodes
and the load.

| load | p50 | the floor's | p99 | the floor's | p99 of the worst 10 s | under 15 ms? |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 a second for a minute, one machine, three runs | 5.0, 5.4, 6.6 | 1.9, 1.9, 5.6 | 9.7, 9.9, 22 | 3.5, 3.5, 18 | 10.5, 10.1, 27 | yes, except when the floor missed it too |
| 40,000 a second for 30 minutes, one machine | 4.3 | 2.0 to 2.3 | 11.5 | 8.1 to 9.8 | 86 | **not in every window** |
| 80,000 a second for a minute, one machine, three runs | 10.9, 12.5, 22 | 2.4, 2.2, 2.7 | 22, 26, 72 | 4.9, 4.4, 6.3 | 24, 28, 119 | **no** |
| 40,000 a second for a minute, fourteen 8-core machines, three runs | 4.9, 5.3, 5.3 | 3.7, 4.1, 4.1 | 12.1, 16.9, 10.9 | 6.8, 7.8, 9.6 | 31, 22, 12.3 | **in one run** |

The half hour's slow windows came every two minutes, and 32-core virtual machines of that kind themselves
[pause at that interval](../soak.md#a-stall-every-two-minutes), even under a light load. None of the run's 72
million promises broke. At 80,000 a second on one machine, requests queue for the leader's event loop and for the shared
disk.

## Cost, at 40,000 a second

| all sixteen nodes | |
| --- | --- |
| cores | 10.3 without AVX-512; 7 to 9 with it |
| memory | 4.5 GiB after a minute; 6.7 GiB after half an hour; 0.6 GiB when idle |
| bytes written for each receipt | 4,300 |

The two figures for memory under load do not show where it levels off.
[Architecture](../../docs/architecture.md#what-a-sequencer-stores) has the bounds behind G42.

## Higher rates on separate machines

![p99 against the offered rate, for Keelhaul and the floor](scaling.svg)

On twenty 8-core machines with busy hosts, the p99 stayed within twice the floor's up to 80,000 a second, and in one run
of two at 120,000. **At 160,000 it did not**, and the most that was served was 164,000 a second. The limit is the
traffic from the leader to its followers.

## Faults and overload

All faults are at full load on one machine. A *gap* is a time in which no client gets a receipt. A restart counts from
the start of the process.

| fault | workload | measured | target |
| --- | --- | --- | --- |
| The leader is killed | failover.json | a gap of 25 to 31 ms; nothing breaks | 500 ms (G18) |
| The leader falls silent | failover.json | a gap of 140 ms; nothing breaks | 150 ms |
| All sequencers' disks stall, for 0.7 to 8 s | stalls.json | receipts within 0.2 s of the end; nothing breaks | 1 s |
| A sequencer restarts on its own disk | restarts.json | ready in 1.3 to 2.7 s | 3 s |
| A sequencer restarts on an empty disk | restarts.json | ready in 3.6 to 4.2 s | 6 s |
| All sequencers are killed | restarts.json | service in 1.1 to 1.4 s; 60 to 140 promises break, and are paid | 3 s |

[Overload](../overload.md) was measured with one role confined to one core, at three to five times its capacity,
from one IP address and from 200. There was no election and no broken promise, and the gateways stayed under 1 GiB.

- If the sequencers are the limit, they go on serving about their capacity, and the median refusal takes 1 ms.
- **If a gateway is the limit, it serves only 50 to 75% of its capacity**, against a target of 80%, because it must read
  what it refuses.
- The first second of overload is taken for a burst. **Those requests can wait 4 s for a refusal**, a light client's
  too.

## Missed targets for speed

- **A p99 under 15 ms is not met** (G41, [bug 48](../bugs/048-p99-over-15-ms.md)). At 40,000 requests a second,
  this version has about 20 ms on a quiet 32-core machine. On the previous version it held in two of three one-minute
  runs on one machine, in two of three on separate machines, and in a half-hour run (11.5 ms). All these machines were
  virtual, with shared hosts.
- **The stricter target, 15 ms in every 10 s window, is missed more often.** It held in the same two runs on one
  machine, but in only one of three on separate machines. The half-hour run had 86 ms in its worst window.
- **On separate machines with very busy hosts, p99 was about twice the limit** (G41). In the fault tests there, the
  median second had a p99 of 28 to 32 ms, and more in runs that consisted mostly of faults.
- **80,000 requests a second misses 15 ms.** The p99 on one machine was 22 to 72 ms. Requests queue for the leader's
  event loop and for the shared disk.
- **Throughput ends at about 164,000 requests a second**, on separate machines. The limit is the traffic from the leader
  to its followers, which more gateways do not help.
- **Latency is further above the floor than intended.** The *floor* is a program that only moves and fsyncs the same
  bytes. On one machine without AVX-512, p50 and p99 are both 2.8 times the floor's, against targets of 2 and 1.75. On
  separate machines, the median p99 of three runs is 1.55 times the floor's median, against 1.5.
- **Two targets for processor use are missed.** All nodes together take 10.3 cores without AVX-512, against about 9.
  Settlement and the oracles take 0.52 cores, against 0.4.
- **A new network is slower for about a minute** on a virtual machine whose memory has never been used, or whose host
  takes back free memory. The first run on each of four new machines had a p99 of 18 to 23 ms, and most later runs had
  about 10 ms. The likely cause is that the first use of a page is slow there.
- **Stopping a loaded gateway delays its clients.** In the second in which they moved to other gateways, p99 was 124 ms.

## Missed targets in overload

- **A gateway that is short of cores serves only 50 to 75% of its capacity**, against a target of 80% (G16). It must
  still read what it refuses.
- **The first second of overload is taken for a burst.** Requests from that second can wait 4 s for a refusal, even
  those of light clients. The backlog takes 3 to 5 s to clear at best, and took over 9 s in two runs of four. Meanwhile
  up to 22% of a light client's requests were refused. Light clients now go first in a gateway, but still wait for what
  has been sent to the leader ([bug 26](../bugs/026-overload-refuses-light-clients.md)).
- **A leader that is short of cores because of other programs or a quota keeps the lead**, and can keep the network
  overloaded after an outage (G16). It hands over only if its host withholds the cores
  ([bug 20](../bugs/020-slow-leader-keeps-the-lead.md)).
- **Overload from very many IP addresses** can get an honest client refused. An IP address that is refused less than 100
  times a second looks like a light client.
- **If the sequencers' disks can take only a small part of the load, almost nothing may be served.** Frames whose
  requests have all expired still go through the log ([bug 22](../bugs/022-slow-disks-serve-nothing.md)).
- **A flood of resent wallet transactions** can get new transactions from the same IP address refused with `overloaded`,
  because [a gateway in overload](../../docs/security.md#overload) counts the whole address as one client
  ([bug 43](../bugs/043-cheap-floods.md)).

## Missed targets in failures

- **Losing the leader while a follower is behind stops service until that follower has caught up** (G17, G18). That took
  1.2 to 3.8 s after a pause of 9 s, and 3.8 s with a disk limited to 4 MiB/s. Promises break if it takes over about
  3 s, or if the follower has just restarted
  ([bug 15](../bugs/015-leader-lost-while-follower-behind.md)).
- **The death of all sequencers breaks the promises in flight** (G22): 60 to 140 at full load on one machine. On
  separate machines, runs with seven such outages, some of them on slow disks, broke 5,901 and 6,902 promises
  ([bug 19](../bugs/019-born-broken-after-a-death.md)).
- **So does the death of the leader and one follower**, of three sequencers: 8 to 272 promises when the leader's disk
  had just stalled ([bug 225](../bugs/225-two-restarts-break-promises.md)).
- **If all sequencers vanish while a chain is over 300 ms behind, that can break receipts that clients already hold**
  (G22). The leader does not wait for such a chain before it signs
  ([bug 17](../bugs/017-held-receipts-break-when-all-die.md)).
- **Pausing all sequencers' processes at once** can break the promises that the leader is just deciding (G19). One run
  broke 62 ([bug 18](../bugs/018-paused-leader-signs-for-sealed-blocks.md)).
- **After a power cut, service waits for every sequencer**, every settlement member and every chain that was running
  ([bug 24](../bugs/024-majority-waits.md)). See
  [architecture.md](../../docs/architecture.md#when-too-few-replicas-are-trusted).
- **Service returns slowly after a power cut of all machines.** On separate machines it came back 3.8 s after the last
  sequencer had started, because the settlement members took 4.6 s to be ready
  ([bug 30](../bugs/030-limits-on-restarts.md)).
- **A sequencer on an empty disk can miss its target of 6 s** (G23). On separate machines at full load, it was ready
  after 5.8 s in one run and 7.4 s in another ([bug 30](../bugs/030-limits-on-restarts.md)).
- **A chain is one process with no standby** (G26). While it is down, it gets no promises and its open ones may break.
- **A chain that loses power may seal one block without legs that it had acknowledged**, if it cannot fetch them
  from the sequencers within 15 s of its start. Those promises break, and so do their senders' next ones
  ([bug 4](../bugs/004-chain-seals-without-acknowledged-legs.md)).
- **A chain's disk is the only lasting copy of its transactions.** If it is lost, those that have also left the
  sequencers' logs are gone: their blocks keep their hashes, but their Ethereum receipts answer `pruned`
  ([bug 52](../bugs/052-rebuild-erases-receipts.md)).
- **A failover that needs a very slow disk** leaves a gap of over 500 ms (G18,
  [bug 108](../bugs/108-slow-fsync-no-leader.md)).
- **A failover that needs a slow link** can take over 3 s (G17,
  [bug 389](../bugs/389-no-election-over-a-slow-link.md)).
- **Suspending the machines of all sequencers** can break the promises that are being decided
  ([bug 32](../bugs/032-suspension-or-clock-jump.md)).
- **Three failures in long runs were never explained.** In two of them promises broke
  ([bug 33](../bugs/033-never-explained.md)).
- **After a long stop, service waits** 4 to 20 s for each day of the stop
  ([bug 112](../bugs/112-long-stop-keeps-service-down.md)).
- **A faulty chain can keep restarted sequencers down** until the operator overrides (G26,
  [bug 36](../bugs/036-one-chain-stops-all.md)).
