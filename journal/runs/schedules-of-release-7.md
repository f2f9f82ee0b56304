# The fault schedules on release 7

All six [schedules](../../e2e/check/schedules/README.md) ran at 40,000 requests a second, on virtual machines with 32 cores and one disk that ran nothing else.
**Three held all their limits, and three did not.** `final` never reached its end. The host withheld over three cores in some second of every run but `outages`, so only that one counts for latency.
No audit found a violation. The checker found two kinds, both in `final`. Only excerpts of the evidence were kept.

| schedule | commit | most cores withheld | promises | broken, and paid | calm p99, ms | result |
| --- | --- | --- | --- | --- | --- | --- |
| `single` | 3465dc4f | 14.2 | 4,871,240 | 0 | 7.9 | Held. The longest gap was 159 ms, and the slowest sequencer took 5.6 s. |
| `restarts` | 3465dc4f | 10.3 | 5,554,548 | 0 | 8.6 | Held. The failover that needs a follower which is 4 s behind took 178 ms. |
| `outages` | 3465dc4f | 0.2 | 4,773,765 | 0 | 8.3 | Held. Service was back 1.9 s after the replicas. |
| `combined` | 3465dc4f | 8.8 | 5,836,918 | 0 | 33.9 | **Failed** G41, by its p99. |
| `changes`, from f030f396 | 3465dc4f | 5.6 | 16,098,364 | 79 | 13.4, on release 6 | **Failed** G18, G23 and G30. All 77 steps were played. |
| `final` | 3465dc4f | 17.4 | 6,587,120 | 3,321 | refusals | **Failed** G41 and G48, and the load ended after 51 steps, before the script did. |
| `final` | 11cd8bc4 | 5.7 | 4,517,369 | 0 | 110.8 | **Failed** G41, and stopped after 7 steps: ferrow was not ready. |
| `final`, with a trace, ended after 85 s of load | 11cd8bc4 or just after | not measured | | | | Ferrow was still trailing. |
| `final` | with the fix of bug 4851 | 7.7 | 6,836,802 | 0 | refusals | **Failed** G41 and G12, and stopped after 11 steps: quay was not ready. The checker also could not collect a pruned statement. |

**`changes`.** One gap took 558 ms, and a sequencer was trusted after 11.9 s. From second 130 on, the logs' disks stalled for 0.25 to 0.6 s again and again, and up to 28,000 requests a second were
refused as `overloaded` ([3465](../bugs/3465-catching-up-on-a-shared-disk.md)). The restarts of two chains refused 231 requests ([3463](../bugs/3463-a-chains-restart-refuses-requests.md)).
This was before the fix of [bug 4511](../bugs/4511-a-collapse-after-a-flood.md), which such stalls can cause.

**`final`.** In the first run about two thirds of the load were refused from the second second on, while the host withheld six cores on average. Two calls broke the checker's rule for G48, which proved too narrow ([4852](../bugs/4852-two-wrong-reasons-under-load.md)).
The others were stopped by [bug 4851](../bugs/4851-a-trailing-node-never-catches-up.md). In their calm phases the host withheld 3 to 5 cores. Release 6 had a p99 of 14.2 ms there, on another host. We did not run the two in turn,
so a loss of speed in this network is not ruled out.

One more run of `final` had 6,000 requests a second and three crowded cores, to look for the failure of G48. It played the whole script, and that rule held. It missed every limit on time: service was back 13.7 s after the
replicas, and a halted chain's legs missed outside the time that is excused.

## `final` again, in turn with release 6

A later check used another such machine, and eed08377 for release 7. Release 6 is 4508e018, the commit after f030f396, which is the first whose bench can make this load.
The first four runs ended after 18 s of load, before any fault. Every audit was clean, and the rule of G48 held.

| run | release | calm p50 / p99, ms | served of 400,139 | most cores withheld | cores: chains; sequencers; gateways; members; oracles |
| --- | --- | --- | --- | --- | --- |
| 1 | 6 | 8.7 / 37.9 | 399,628 | 1.0 | 6.9; 5.4; 4.8; 1.9; 0.7 |
| 2 | 7 | 8.2 / 28.0 | all | 1.4 | 7.0; 5.1; 4.9; 1.4; 0.6 |
| 3 | 6 | 7.9 / 33.8 | 399,661 | 4.3 | 6.9; 5.2; 5.0; 1.3; 0.6 |
| 4 | 7 | 9.1 / 42.6 | all | 3.6 | 6.9; 5.2; 5.0; 1.4; 0.5 |
| 5, the whole script | 7 | 10.4 / 43.0 | all | 2.8 | 6.5; 4.8; 5.2; 2.1; 0.7 |

**These runs show no loss of speed in release 7, and neither release meets G41 in this network.** With its standbys, engines and clients, it kept 73 to 80% of the cores busy before any fault, and left 14% idle.
So a host that withholds a few cores overloads it, which fits the earlier runs' p99 and refusals.

**Run 5 played the whole script**, in 257 s to the last fault. Neither the audit nor the checker found a violation in 11.1 million requests. Only the halted chain's legs missed, in 5,318 of the bench's promises. It **failed** three limits on time:

- G41, by its p99.
- G18: the recorder had one gap of 554 ms, while quay was rebuilding. The bench's longest outside the outage was 218 ms.
- G22: service was back 4.7 s after the replicas, and not within 3 s. We did not keep the logs that would give the cause.

The acts in which ferrow and quay lost their disks took 42 and 57 s, of the 90 s after which the script stops. Both nodes then waited for cores about half of the time, and their loops stalled for up to 0.9 s.
So `final` ends only if the host leaves enough cores for [bug 4851](../bugs/4851-a-trailing-node-never-catches-up.md), which stays open.
