# The figures of release 3

An independent check ran whole, unchanged workloads on virtual machines with 32 cores (AMD EPYC). These are all of its
runs. Every audit was clean. `99dacbb` is release 2, and ran in turn with release 3 on the same machine.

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

- **steady:** The median p50 fell by 16%, and the p99 by 14%. The load generator explains a third of the first, and most
  of the second. Memory rose by 13%, and disk writes by 5%. Release 2's worst run was the machine's first, and had the
  most stolen time. The floor, run once for 20 s, had a p50 of 1.77 and a p99 of 3.15.
- **double:** **The p99 is 2.5 to 8 times that of release 2's one run.** In the second half of each run, for 6 to 24 s,
  the p99 of most seconds was 1 to 2 s. Most of that wait is in the gateways: the p99 of `decode` was 458 to 1,586,
  against 13. The cause is not known. Requests were refused as `overloaded` (35,106 to 177,367) or `nonce_too_high`
  (13,150 to 67,818). The leader's bytes differ fourfold between like runs, which is not explained, so do not rely on them.
