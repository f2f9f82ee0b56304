# A slow follower on separate machines

An independent check of the fixes of bugs 3340, 4860, 4511 and 4702, on the build `7cb442ea`. **That of bug 3340 holds only in part.**

## The questions

One machine cannot carry a surge beside a full CI, and has no link that fills. So only separate machines can answer these:

1. Beyond the ceiling, with a follower that is short of cores or on a slow link, does the leader's death leave a gap of under 3 s?
2. What does such a follower now cost at 40,000 and at 100,000 requests a second?
3. What happens if its pace is near the floor of 32 MiB/s, or if it restarts in a surge?
4. Do the new defaults for listening addresses and `fault_key` work there?

## The method

Eighteen virtual machines: sequencers with 8 cores, four gateways with 6, three hosts of chains with 5, members with 4, four generators with 6, and one for the audits. They took 40 core-hours.
A generator's host withheld up to 4.4 cores, so single runs differ. The ceiling was only 90,000 to 100,000 a second. Each run has a new network and seed, and steady.json's mix.

A *surge* is a ramp, 8 s at 40,000, 12 s at 100,000, 16 s at 200,000, and 6 s at 40,000. The leader is killed after 10 s at 200,000, and is started again 10 s later.
The log grows by 28 MiB/s at 40,000. The *share* is `leastPaceShare`: 0.9 in that build, and 0.5 in a trial with no other change, which the fix's authors asked for after the first runs.

## Every run

They are in their order. No promise broke. A link's figure is what the follower received. Times at 40,000 are "typical / the slowest 1%", and all of that load was served.

| share | one follower | at 40,000, ms | served of 100,000 | served of 200,000, with the gap | gap | audit |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9 | a link of 48 MiB/s | 11 / 31 | 86% | 28% | **5.8 s** | clean |
| 0.9 | no limit | 17 / 47 | 93% | 45% | 0.02 s | clean |
| 0.9 | one core | 34 / 78 | 69% | 29% | 1.3 s | clean |
| 0.9 | 48 MiB/s | 14 / 33 | 86% | 26% | **5.0 s** | clean |
| 0.9 | 35 MiB/s | 30 / 100 | 68% | 20% | **10.4 s** | clean |
| 0.9 | restarted, as below | 23 / 46 | 70%, with the gap | | **3.8 s** | clean |
| 0.9 | half a core; 24 s at 200,000, the kill after 16 | 13 / 28 | | 33% | **11.4 s** | fails for the gap |
| 0.5 | 48 MiB/s | 14 / 29 | 78% | 26% | 2.8 s | clean |
| 0.5 | 48 MiB/s | 26 / 55 | 77% | 26% | 1.8 s | clean |
| 0.5 | 35 MiB/s | 16 / 56 | 67% | 23% | **9.8 s** | fails for the gap |
| 0.5 | restarted | 23 / 68 | 92%, with the gap | | 1.6 s | clean |
| 0.5 | 40 MiB/s, by its limit | 14 / 26 | 71% | 24% | **7.9 s** | fails for the gap |

In the runs with a restart, the load is 100,000 for 30 s. A follower is killed, and started 10 s later. The leader is killed 6 s after that.

## The answers

1. **Not with the share at 0.9.** On a link of 48 MiB/s, the follower drifted to about 4 s behind, and not 1. The limit starts from the higher of two noisy measurements, so nine tenths of it are probably more than the true pace.
   With 0.5 the gap was under 3 s twice, once narrowly: the follower was still up to 2.4 s behind. One core was enough. With half a core, the follower is below the floor, which is what remains of bug 3340.
2. At 40,000, nothing was refused, and the times follow the hosts. At 100,000, 14 to 33% were refused, against 7% without a limit. A follower at 48 MiB/s keeps up with about 70,000.
3. **At 35 MiB/s neither share helps, nor does 0.5 at 40.** The leader served about 40,000 to 100,000 by turns, so clients were refused and the gap was 8 to 10 s all the same. Probably the follower counts as lost whenever its measured pace dips under the floor.
   So G17's sentence on a follower that takes 32 MiB/s did not hold. After a restart, the gap depends on how far the catch-up has come: it ran at about 110 MiB/s in the first run, and 150 in the second.
4. Yes. A sequencer listened only on its own address, and all 19 nodes were ready. `/fault` answered 403 without the key or with a wrong one, and 200 with it. The bench killed the leader with it.

**The audit passed four gaps of over 3 s**, three of them with a follower that never stopped. None of those runs had a refusal for lack of capacity, so the bench must have recorded an outage.
One failed call of `/status` makes a node count as down until it is ready again, which would explain it. We did not confirm that.

The fixes of bugs 4511 and 4702 were not tried: no run had a slow disk or an override. Bug 4860's stall did not show: a slow follower went on at about the pace of its link.

## After the second fix

**The questions**, which need a surge and a link that fills: with the averaged pace, is the gap under 3 s at 35 to 48 MiB/s, and is all of the full load served? Does the audit now fail a longer gap?

A second question came from those runs: why does the limit still let go on a link of 34 MiB/s? That needs a trace of the acknowledgements on such a link.

The machines and workloads were as above, and took 37 core-hours. Each run has the fix of [bug 4907](../bugs/4907-the-audit-passes-long-gaps.md). The [steps](../needed-follower.md#near-the-floor) are those of the second fix.
Hosts withheld up to 3.6 cores. No promise broke, and all of the 40,000 a second before the surge were served.

| step | one follower | at 40,000, ms | served of 100,000 | served of 200,000, with the gap | gap | audit |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | a link of 36 MiB/s | 13 / 39 | 59% | 21% | 1.6 s | clean |
| none | 36 MiB/s | 9 / 17 | 75% | 28% | **13.7 s** | fails for the gap |
| 1 | 40 MiB/s | 10 / 29 | 65% | 28% | 1.1 s | clean |
| 1 | 48 MiB/s | 23 / 74 | 69% | 30% | 1.2 s | clean |
| 1 | restarted | 12 / 19 | 81%, with the gap | | **3.5 s** | fails for the gap |
| 1 | half a core | 12 / 51 | | 27% | **5.4 s** | fails for the gap |
| 1 | no limit | 11 / 23 | 100% | 67% | 0.08 s | clean |
| 1 | 34 MiB/s | 11 / 22 | 68% | 23% | **11.8 s** | fails for the gap |
| 2, with a trace | 34 MiB/s | 11 / 26 | 56% | 21% | **3.6 s** | fails for the gap |
| 3 | 34 MiB/s | 17 / 33 | 55% | 19% | 1.4 s | clean |
| 3 | 40 MiB/s | 23 / 52 | 63% | 26% | 1.3 s | clean |

The restarted follower had missed 700 MB, which is bug 15. While it was dead, all of the 100,000 were served.
With a link of 34 or 36 MiB/s and the old leader away, only 51 to 88% of the last 40,000 a second were served. In the worst of those runs, the sequencer on that link was the new leader.
