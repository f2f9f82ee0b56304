# The figures of release 2

An independent check ran whole, unchanged workloads on virtual machines with 32 cores (AMD EPYC). These are all of its
runs. Every audit was clean. Two rules of the fault schedules failed, and neither schedule was run again.

    keelhaul bench --workload workloads/NAME.json --seed N --dir D --report R

## Workloads

Times are in ms. Cores and memory are those of all nodes, without geth. "Stolen" is the most cores that the host
withheld in a second. "Seal" is the p50 of the time to the promised seal.

| workload | commit | seed | p50 | p99 | worst 10 s | served | broken | longest gap | seal | cores | MiB | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | `818bb0a` | 9701 | 17.34 | 63.23 | 77.06 | all | 0 | 37 | 1,679 | 12.7 | 4,969 | 7.1 |
| steady | `818bb0a` | 9702 | 13.31 | 20.73 | 22.59 | all | 0 | 11 | 1,675 | 11.6 | 4,937 | 0.0 |
| steady | `818bb0a` | 9703 | 13.50 | 20.80 | 22.27 | all | 0 | 12 | 1,675 | 11.6 | 4,940 | 0.1 |
| steady | `c5037e4` | 9701 | 5.55 | **15.17** | **23.68** | all | 0 | 22 | 1,491 | 12.3 | 4,884 | 0.3 |
| steady | `c5037e4` | 9702 | 5.68 | 11.81 | 12.41 | all | 0 | 9 | 1,491 | 11.8 | 4,841 | 0.2 |
| steady | `c5037e4` | 9703 | 5.55 | 11.55 | 11.81 | all | 0 | 10 | 1,491 | 11.6 | 4,795 | 0.1 |
| double | `93f3cef` | 9715 | 98.05 | **339.97** | 372.74 | **84.1%** | 0 | 138 | 1,602 | 15.8 | 10,293 | 0.9 |
| failover | `93f3cef` | 9716 | 7.76 | 143.36 | 242.18 | all | 0 | **251** | 1,331 | 11.9 | 6,919 | 0.1 |
| evm | `9f6c1f7` | 9721 | 6.91 | **45.44** | 88.58 | all | 0 | 57 | 1,491 | 12.2 | 6,985 | 8.2 |
| lag | `818bb0a` | 9722 | 13.12 | 265.21 | 271.36 | 88.7% | 14,819 | 11 | 1,667 | 11.7 | 5,718 | 3.2 |
| lag | `9f6c1f7` | 9722 | 5.50 | 258.05 | 261.12 | 89.4% | 13,767 | 15 | 1,483 | 11.5 | 5,813 | 0.1 |
| standby | `9f6c1f7` | 9725 | 7.28 | 22.53 | 28.86 | all | 0 | 22 | 1,491 | 13.7 | 6,130 | 4.3 |

- **steady:** Two runs of the floor, of 10 s, had a p50 of 1.79 and 1.70, and a p99 of 3.19 and 3.02. A request cost the
  leader 12.6 to 12.8 µs and 2,330 bytes. The nodes wrote 291 MB/s, against 180 at `818bb0a`: settlement's share rose
  from 21 to 132.
- **double:** 641,470 requests were refused as `overloaded`, and 122,825 as `nonce_too_high`. The p99 of `fsync` was 54,
  and that of `replication` 128. A request cost the leader 8.8 µs.
- **failover:** The gaps were 60, 41 and 42 after kills, and 85 after a cut. After a pause and after an isolation they
  were 251, which misses the target of 150.
- **evm:** The EVM chain was promised 317,486 legs in 300 s.

## Fault schedules

These ran at `93f3cef`, with their own seeds.

| schedule | rules that held | p99 before the faults | broken | stolen | what failed |
| --- | --- | --- | --- | --- | --- |
| combined | 20 of 21 | **39.4** | 4,134 | 3.1 | G41: p99 is under 15 ms in the 10 s before the faults |
| outages | 19 of 20 | 14.8 | 174 | 5.9 | G22: service is back within 3 s of an outage |
| restarts | 24 of 24 | 12.7 | 2 | 0.7 | |

In `outages`, a gap of 5,849 ms ended 4.8 s after the replicas were back. The nodes that were killed at 106.3 s took 4.4
to 4.9 s to be ready. The host was busy in both failed runs, but the cause of neither failure is known.

## Does dividing the cores cost double.json its capacity?

We guessed so, and ran 15 s of it at 9f6c1f7d with and without `divideCores`, in turn. Every audit was clean.

| seed | with: p50 / p99; served; stolen | without |
| --- | --- | --- |
| 9901 | 148 / 309; 81%; 5.7 | 81 / 311; 95%; none |
| 9902 | 79 / 161; all; 3.3 | 97 / 307; 87%; 9.3 |
| 9903 | 176 / 516; 63%; 14.6 | 140 / 245; 89%; 4.0 |

The guess was wrong, or is not the whole cause: the one quiet run, without it, was overloaded too. Earlier probe builds
gave 35 / 72 and 26 / 44 in shorter runs. What changed since is not known.

## Not run

stalls.json, zone.json, bursts.json, soak.json, the schedule `single`, and changes of replicas at full load.
