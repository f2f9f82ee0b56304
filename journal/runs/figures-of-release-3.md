# The figures of release 3

An independent check ran whole, unchanged workloads on virtual machines with 32 cores (AMD EPYC). These are all of its
runs. Every audit was clean. One rule of a fault schedule failed, and that schedule was not played again.
`99dacbb` is release 2, and ran in turn with release 3 on the same machine.

    keelhaul bench --workload workloads/NAME.json --seed N --dir D --report R

**Each release was measured by its own load generator.** That of release 3 has more threads, which
[alone](../tail.md) improve the measured p50 by about 5%, and the p99 by about 10%.

## Workloads

Times are in ms. Cores, memory and disk writes are those of all nodes. "Stolen" is the most cores that the host withheld
in a second. "Seal" is the p50 of the time to the promised seal. "Leader" is a request's serial µs and bytes sent. No
promise broke, and every request was answered.

| workload | commit | seed | p50 | p99 | worst 10 s | served | longest gap | seal | cores | MiB | MB/s | leader | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | `99dacbb` | 12001 | 7.20 | **30.98** | **45.95** | all | 26 | 1,491 | 13.3 | 4,947 | 290 | 13.7; 2,326 | 3.4 |
| steady | `99dacbb` | 12002 | 6.00 | 13.34 | 13.89 | all | 13 | 1,491 | 12.1 | 4,981 | 292 | 13.1; 2,330 | 0.3 |
| steady | `99dacbb` | 12003 | 6.25 | 13.41 | 14.11 | all | 11 | 1,491 | 12.3 | 4,886 | 291 | 13.4; 2,329 | 0.5 |
| steady | `19b9067` | 12001 | 5.25 | 11.49 | 12.51 | all | 12 | 1,491 | 12.2 | 5,568 | 305 | 10.8; 2,289 | 0.2 |
| steady | `19b9067` | 12002 | 5.21 | 11.01 | 11.42 | all | 11 | 1,491 | 12.0 | 5,592 | 305 | 11.0; 2,292 | 0.1 |
| steady | `19b9067` | 12003 | 5.28 | 11.68 | 12.35 | all | 10 | 1,491 | 12.2 | 5,800 | 305 | 11.0; 2,291 | 0.4 |
| double | `99dacbb` | 12012 | 51.71 | **247** | 295 | **97.1%** | 111 | 1,532 | 17.2 | 9,235 | 550 | 9.4; 2,327 | 1.6 |
| double | `a610a5e` | 12011 | 34.30 | **1,421** | 2,093 | **97.6%** | 222 | 1,544 | 19.8 | 10,786 | 581 | 7.0; 339 | 1.4 |
| double | `a610a5e` | 12012 | 39.17 | **1,974** | 2,093 | **94.9%** | 161 | 1,622 | 18.4 | 12,263 | 557 | 6.5; 1,121 | 0.9 |
| double | `a610a5e` | 12013 | 25.21 | **610** | 2,056 | **99.0%** | 196 | 1,528 | 18.5 | 11,288 | 576 | 6.6; 1,421 | 0.9 |
| evm | `4d71afa` | 12021 | 39.17 | **258** | 1,589 | **99.8%** | 89 | 1,520 | 12.6 | 8,181 | 308 | 11.9; 2,272 | 12.4 |
| failover | `214d663` | 12031 | 6.70 | 68.35 | 115.45 | all | **168** | 1,331 | 12.5 | 7,318 | 330 | 11.2; 2,172 | 0.3 |

- **steady:** The median p50 fell by 16%, and the p99 by 14%. The load generator explains a third of the first, and most
  of the second. Memory rose by 13%, and disk writes by 5%. Release 2's worst run was the machine's first, and had the
  most stolen time. The floor, run once for 20 s, had a p50 of 1.77 and a p99 of 3.15.
- **double:** **The p99 is 2.5 to 8 times that of release 2's one run.** In the second half of each run, for 6 to 24 s,
  the p99 of most seconds was 1 to 2 s. Most of that wait is in the gateways: the p99 of `decode` was 458 to 1,586,
  against 13. The cause is not known. Requests were refused as `overloaded` (35,106 to 177,367) or `nonce_too_high`
  (13,150 to 67,818). The leader's bytes differ because the sharing of entries goes on and off at this rate.
- **evm:** The host withheld five cores on average, so **the target is not shown with an EVM chain**. Its receipts had a
  p50 of 39.3 and a p99 of 257.5, and those of the other chains 39.0 to 39.2 and 255.5 to 260.6. Such noise could hide a
  small difference. The killed leader left a gap of 78, and was ready again only after 6.4 s.
- **failover:** The gaps were 43, 50 and 45 after kills, and 75 after a cut. After a pause and an isolation they were
  **158 and 168**, against a target of 150. In the last 20 s, from the cut on, no second had a p99 under 15.

| steady's peak memory, median MiB | chains | gateways | oracles | sequencers | settlement |
| --- | --- | --- | --- | --- | --- |
| `99dacbb` | 1,034 | 579 | 477 | 1,922 | 908 |
| `19b9067` | 1,399 | 673 | 548 | 2,064 | 946 |

## Fault schedules

Each ran once, with its own seed. The broken promises were paid, and came from a lagging chain and from an outage.

| schedule | commit | rules that held | p99 before the faults | broken | stolen | other figures |
| --- | --- | --- | --- | --- | --- | --- |
| single | `4d71afa` | 21 of 21 | 12.0 | 0 | under 0.5 | Silent leaders left gaps of 152 and 144. |
| combined | `214d663` | 21 of 22: **G41 failed** | **39.4** | 4,249 | 11.1 | Silent leaders left gaps of 273 and 147. |
| restarts | `214d663` | 25 of 25 | 13.3 | 13 | 1.5 | Service was back 1.8 s after the replicas. Two kills within 2 s left a gap of 2,009. |

Stolen time is the likely cause of the failure, but that is not shown.

## Does sharing entries cause double.json's tail?

On one host it only adds work, so we guessed so. A trial ran `214d663` with `loadMeter.tick` changed never to share.

| seed | p50 | p99 | p99 of `decode` | served | longest gap | leader's bytes | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12011 | 99 | 2,105 | 1,760 | 69.1% | 179 | 2,281 | 15.5 |
| 12012 | 82 | 2,998 | 1,999 | 82.8% | 2,116 | 2,285 | 17.8 |

The host was too busy for an answer. The trial shows only that the wait of 2 s in the gateways occurs without sharing too.

## Not run

The schedule `outages`, and all other workloads. No run included the fix of bug 981.
