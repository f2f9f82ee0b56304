# The figures of release 6

An independent check took these on `a907a6c6`. It used three fresh 32-core EPYC virtual machines, without AVX-512 and with one disk each: one for the first table, and two for the second.
Every run had a new seed, the default settings, its full length and its data on disk. **All 35 runs are here, none was repeated, and every audit was clean.**

Times are in milliseconds. "Cores" are the nodes'. "Stolen" is the most cores that the host withheld in any second, and a run counts for latency if that is at most three.

## The full load

All 60 s of steady.json, in this order. The generator of `a907a6c6` also drove release 5, `3f7daad9`, with `bench --program`. [The baseline](baseline.md), `17f9d05`, ran under its own generator and its own steady.json.
The floor ran for 5 s before each run, and its column has its p50 and p99. Everything was served, no leader changed, and nothing broke.

| commit | seed | p50 | p99 | worst 10 s | floor | cores | MB/s | MiB | fsync's p99 | seal's p50 | stolen | counts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3f7daad9 | 89419564 | 13.4 | 69.6 | 85.3 | 1.9 / 3.6 | 13.6 | 335 | 5,088 | 6.9 | 1,495 | 11.3 | no |
| a907a6c6 | 2291731502 | 4.0 | 8.9 | 10.2 | 2.7 / 6.9 | 11.9 | 401 | 4,601 | 2.1 | 1,491 | 2.0 | yes |
| 17f9d05 | 1654226353 | 20.8 | 138 | 186 | 1.8 / 3.4 | 17.6 | | 7,728 | | 1,679 | | unknown |
| a907a6c6 | 205059794 | 4.6 | 18.3 | 25.8 | 1.9 / 3.6 | 11.3 | 402 | 4,779 | 6.2 | 1,495 | 0.2 | yes |
| 3f7daad9 | 30135615 | 7.1 | 13.8 | 22.5 | 1.7 / 3.1 | 12.9 | 341 | 4,879 | 2.1 | 1,491 | 0.0 | yes |
| a907a6c6 | 627218163 | 4.1 | 272 | 539 | 1.8 / 3.4 | 11.2 | 401 | 5,047 | 2.8 | 1,511 | 0.1 | yes |
| 17f9d05 | 142111401 | 28.7 | 121 | 168 | 1.8 / 3.1 | 17.4 | | 7,744 | | 1,679 | | unknown |
| a907a6c6 | 272228139 | 3.9 | 13.9 | 32.6 | 2.0 / 3.7 | 11.7 | 402 | 4,657 | 2.2 | 1,491 | 0.4 | yes |
| 3f7daad9 | 1988712714 | 8.1 | 22.7 | 28.2 | 2.1 / 4.0 | 13.5 | 339 | 4,948 | 3.1 | 1,491 | 5.4 | no |
| a907a6c6 | 214524903 | 4.5 | 42.0 | 135 | 1.9 / 3.5 | 11.8 | 399 | 4,637 | 4.3 | 1,495 | 10.2 | no |
| 17f9d05 | 154194676 | 27.2 | 561 | 770 | 2.1 / 4.4 | 17.0 | | 8,134 | | 1,692 | | unknown |
| a907a6c6 | 1299512258 | 4.2 | 9.2 | 10.5 | 1.9 / 3.6 | 11.8 | 401 | 4,500 | 2.5 | 1,495 | 1.3 | yes |

- **Five runs of release 6 count, and two of them miss 15 ms.** Their p50 is 3.9 to 4.6, and their p99s are 8.9, 9.2, 13.9, **18.3** and **272**. Only two stay under 15 ms in every 10 s.
- The run with 18.3 had slow fsyncs. **We do not know the cause of 272.** Nothing was stolen, and fsync's p99 was 2.8. The gateway's forward had a p99 of 51, and replication 7.8. Its seconds were not kept.
- Only one run of release 5 counts, so these runs do not compare the two releases' tails. Release 6 has the lower p50 in every run, takes about 1.7 fewer cores, and writes 60 MB/s more.
- The baseline does not report stolen cores. Over each of its whole runs, the machine waited 5, 74 and 75 core-seconds for its host. Runs that count waited 1 to 30, and those that do not, 50 to 232.

For each request, release 6's leader sent 2,298 to 2,304 bytes, and its busiest serial stage took 10.9 to 11.3 µs. In the last run, the sequencers took 4.9 cores, the gateways 4.2, the chains 1.4, settlement 1.0 and the oracles 0.3.
The generator took 2.4 more. These are that run's stages, and the p99s of the two runs that count and miss.

| stage | p50 | p99 | p99 in the run with 18.3 | p99 in the run with 272 |
| --- | --- | --- | --- | --- |
| gateway: decode | 0.39 | 2.07 | 2.06 | 4.23 |
| gateway: forward | 2.82 | 7.15 | 16.37 | 50.92 |
| queue | 0.59 | 1.41 | 1.51 | 1.41 |
| check | 1.22 | 3.14 | 3.92 | 3.21 |
| admission | 0.13 | 0.63 | 1.20 | 0.86 |
| replication | 1.34 | 4.49 | 10.77 | 7.77 |
| fsync | 0.69 | 2.48 | 6.15 | 2.81 |
| signing | 0.24 | 0.73 | 1.03 | 0.87 |
| permit | 0.01 | 0.67 | 1.14 | 0.98 |
| gateway: reply | 0.01 | 0.17 | 0.19 | 0.24 |

## Other workloads

Each ran once. Those up to public ran on one machine, and the rest on another. Every request was answered. Promises broke only in lag.json, whose chain halts past the deadline.
evm.json and restarts.json were not run here, and soak.json and surge.json do not fit one machine.

The worst 10 s is over every answer, and a needless refusal counts as the timeout of 10 s. A gap is the longest time between receipts. "Ready" is the time from a restart until `/readyz` answers.
**Eleven of the 23 runs count for latency**, and the others' stolen cores are in brackets.

| workload | served | the receipts' p50; p99 | worst 10 s | cores | fsync's p99 | stolen | remarks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| failover | all | 6.1; 37.6 | 129 | 13.0 | 5.1 | (5.2) | Killed leaders left gaps of 45, 43 and 56, a paused one 142, an isolated one 163, and a cut 9. Ready in 3.3 to 3.4 s. |
| zone | all | 4.4; 18.0 | 173 | 12.6 | 3.1 | 2.3 | A paused zone left a gap of 151, and a killed one 39. Ready within 3.8 s. Away from the faults, p99 was 10.0. |
| standby | all | 4.5; 13.9 | 18.2 | 13.6 | 3.4 | (4.2) | No gap was over 17. A killed chain was ready in 1.4 s, and a wiped standby in 6.7 s. |
| power | 87.8% | 4.2; 2,392 | timeout | 12.3 | 3.2 | (6.6) | Gaps of 2.6, 2.4 and 2.8 s, with the power off for 1 s of each. Ready within 4.2 s. 78% of the refusals were `chain_lagging`. |
| results | all | 5.7; **25.1** | 44.7 | 14.3 | 3.7 | 2.5 | The results took 10.1 and **40.3**. |
| slow | all | 4.8; 38.5 | 93 | 13.4 | 5.4 | 2.4 | The lead moved four times, and no gap was over 63. Once settled, p99 was 8 to 14 in eight faults. It was **41, 33 and 26** with a lossy leader, a settlement node's slow disk and a distant chain. |
| many-chains | all | 4.8; 12.1 | 89 | 14.9 | 2.9 | 0.3 | A killed leader left a gap of 39 and was ready in 2.7 s. A paused one left 149. Away from the faults, p99 was 10.1. |
| stalls | 90.8% | 5.0; 4,506 | timeout | 11.1 | 6.4 | 0.3 | The leader's stalled disk left a gap of 20, and a follower's 6. All three left 0.7, 2.0 and 8.1 s. Away from the faults, p99 was **282**. |
| bursts | all | 4.6; **74** | 76 | 12.4 | 3.0 | 0.2 | |
| public | 99.96% | 12.5; 130 | 250 | 16.5 | 19.3 | (5.9) | The results took 19.7 and 144, and four requests got none. 115 were refused as `unavailable`, and 1,655 as `nonce_too_high`. |
| bound | all | 7.6; 152 | 268 | 14.0 | 8.4 | (6.2) | The nodes wrote 504 MB/s. |
| busy-senders | all | 4.3; 15.8 | 21.2 | 11.5 | 3.6 | (8.6) | |
| short-slots | all | 4.7; 15.1 | 17.8 | 12.2 | 3.9 | (6.5) | |
| regions | all | 40.5; 336 | 394 | 10.1 | 12.3 | (3.6) | The lead moved once, with a gap of 166. The lost region left a gap of 322, and was ready in 7.4 s. |
| behind | 98.4% | 4.7; 1,925 | timeout | 11.6 | 2.9 | 0.5 | The three killed leaders left gaps of 180, 1,177 and 2,437. Ready within 5.5 s. Away from the faults, p99 was 8.9. |
| lag | 89.8% | 4.1; 8.5 | timeout | 11.5 | 2.0 | 0.1 | 9,600 promises broke, all on the killed chain, and were paid within 31.5 s. 93% of the refusals were `chain_lagging`. No gap was over 9. |
| hot-blocks | 80.8% | 4.4; 9.1 | 10.0 | 11.7 | 2.2 | 0.6 | No refusal was needless. |
| disks | 98.0% | 5.0; 1,827 | timeout | 12.5 | 5.9 | (4.0) | One bad disk left gaps of 21 to 36. A rewound chain with all sequencers killed left 3.0 s. Ready in 1.3 to 8.1 s, and a wiped settlement node in 15.8 s. |
| overload | **88.9%** | 107; 805 | timeout | 13.9 | 14.7 | (6.8) | |
| double | **86.1%** | 67; 999 | timeout | 16.7 | 100 | (3.2) | 68,875 receipts a second, at 573 MB/s. |
| uneven | **66.4%** | 143; 1,405 | timeout | 15.7 | 97 | (4.8) | 66,436 receipts a second, at 552 MB/s. |
| terms | 95.2% | 2.5; 4.2 | timeout | 2.9 | 1.4 | 0.0 | The killed leader left a gap of 27. All refusals but one were `chain_lagging`. |
| smoke | 95.6% | 2.5; 4.0 | timeout | 2.9 | 1.4 | 0.0 | The killed leader left a gap of 23. All refusals were `chain_lagging`. |

The fsyncs of double and uneven fit [the earlier finding](release-6-under-one-generator.md#the-disk-is-the-limit-above-40000) that one disk is the limit above 40,000 a second.

## restarts.json, evm.json, and gaps without a fault

restarts.json ran on a1fe73cb, on a machine of its own, with up to 5.4 cores stolen. Its audit was clean, nothing broke, and 99.76% were served, at 4.1 and 32 ms. The killed leader was ready in 1.6 s,
and the wiped follower in 3.2. After the death of all sequencers, service was back 1.6 s after their start.

evm.json ran on 24 cores of a shared machine, beside a simulation and some builds, with up to 10 cores stolen. Its audit was clean, and 99.99% were served, at 4.1 and 86 ms. The killed leader left a gap of 390 ms.
Twice, with no fault, no receipt came for 390 and 540 ms. One or two such gaps would also give the steady run's p99 of 272 ms, and the calm 282 of stalls.json. We had no trace running in any of them,
so we cannot tell a stall of the host's disk from one of our own. [Bug 2581](../bugs/2581-unexplained-gap-after-a-distant-gateway.md) is an earlier one.
