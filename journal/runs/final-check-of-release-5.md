# The final check of release 5

All of it ran on one virtual machine with 32 cores, with the nodes' data in memory. The last change of code is 4eea711f.

## A record at full load

An independent checker, which imports none of the project's packages, recorded 5,199,470 requests in 130 s on 4eea711f. Nodes of
every role were killed, paused, cut off and restarted, in 74 faults. None of its rules failed. Of 4,766,524 promises, 8,191 broke, all
in a long outage, and each was paid in full. Outside the outage of a whole role, the longest gap was 0.67 s, just after all sequencers
had been killed. Reads and balances were sampled. It played no EVM chain, public network, override or successor.

## Workloads

Each ran once on 4eea711f, and each audit was clean. Scripts of old bugs shared the machine with failover, standby, zone, stalls and
lag, and many tests with smoke and terms. In lag, 149 requests had no final answer within the load's 10 s.

| workload | p50, ms | p99, ms | worst 10 s | served | cores | stolen | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bursts | 4.7 | 101 | 111 | all | 12.0 | 0.3 | 0 |
| disks | 7.6 | 2,073 | 3,105 | 98.3% | 12.5 | 7.2 | 0 |
| double | 21 | 66 | 72 | all | 16.0 | 3.8 | 0 |
| failover | 7.3 | 57 | 96 | all | 12.7 | 3.2 | 0 |
| hot-blocks | 5.6 | 15 | 26 | 80.6% | 11.8 | 5.0 | 0 |
| lag | 6.5 | 260 | 284 | 89.6% | 12.1 | 3.6 | 9,452 |
| many-chains | 12 | 40 | 96 | all | 16.0 | 3.0 | 0 |
| overload | 35 | 132 | 171 | all | 14.6 | 1.3 | 0 |
| smoke | 12 | 46 | 63 | 95.5% | 2.0 | 0.1 | 0 |
| stalls | 9.0 | 5,947 | 8,126 | 91.1% | 11.7 | 3.7 | 0 |
| standby | 8.7 | 28 | 68 | all | 14.2 | 4.0 | 0 |
| terms | 13 | 49 | 61 | 95.3% | 2.0 | 0.1 | 0 |
| zone | 6.6 | 34 | 168 | all | 12.6 | 2.8 | 0 |

steady.json ran [on c54e401c](cost-of-release-5.md), and soak.json on 4caed805, with clean audits. In the soak, the nodes' memory went from
6.9 to 7.1 GiB between minutes 16 and 28. This page has no run of evm.json or restarts.json, and surge.json needs several machines.

## Scripts of old bugs

The 261 scripts ran on c54e401c, on a host with a load of up to 330, and 249 held. About 50 were adapted copies: they fund every
address, waive an absent chain, or hold a fault for longer. A second reader found most of those of bugs 1 to 139 as strict as before.
One of them, for a newer disk that is put back, can pass without reaching its case.

| The other twelve | Outcome |
| --- | --- |
| Bugs 15, 108, 1372 and 1565 | They show these open bugs. |
| Bug 22 | It shows, although it holds on release 4. See [its file](../bugs/022-slow-disks-serve-nothing.md). |
| A gateway's SIGTERM, and an unreadable log | One showed and one did not finish. Both held once the host was quieter. The first waits only 0.7 s for its answers. |
| Fees after a long outage | A new network now waits for every chain. It holds with a waiver, and unchanged with its real outage. |
| Bugs 18, 68 and 101 | The host was too busy. They had held at 204f319c, with a lower rate or longer slots. |
| Bug 1384 | It needs more cores, and did not run. |

Twelve of the 13 scripts of the reviews of 818bb0a exited with 0 on b6c576c0. The one with 27 million accounts did not run.

## Upgrades

On b6c576c0, an independent check upgraded two networks of release 4 under a light load, went back, and upgraded again. All 29,593
receipts that it checked were honored. The disks of 818bb0a, 333cd4d, 99dacbb5 and 862be762 opened with equal balances, nonces and counts
of verdicts. Release 4's clients worked through an upgrade. Another check repeated the upgrade on ed3fedf4, with 1,452 receipts. In one
run with mixed releases on overloaded cores, three promises broke, for no known cause.

`make demo` passed in a new clone of 4eea711f.
