# What the fixes of release 5 cost

`workloads/steady.json` ran on 16cebb7f and on newer code in turn: first 4a4488d3, which has the rule for sealing, and then
c92941ff, whose receipts also wait for the anchor. The runs had a virtual machine with 32 cores (AMD
EPYC) that ran nothing else. Latencies are those of one chain, Quay. "Withheld" is the time for
which the host kept the machine's cores waiting. Every audit was clean, and no promise broke.

| run | code | p50, ms | p99, ms | cores of the nodes | chains' writes, MB/s | withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 16cebb7f | 7.1 | 37.8 | 13.0 | 31 | 145 |
| 2 | 4a4488d3 | 8.8 | 22.6 | 13.7 | 63 | 59 |
| 3 | 16cebb7f | 5.2 | 11.6 | 12.5 | 31 | 5 |
| 4 | 4a4488d3 | 8.0 | 17.4 | 13.6 | 64 | 40 |
| 5 | 16cebb7f | 5.5 | 11.7 | 12.6 | 32 | 7 |
| 6 | 4a4488d3 | 7.1 | 14.0 | 13.8 | 65 | 9 |
| 7 | 16cebb7f | 5.6 | 14.5 | 12.9 | 31 | 34 |
| 8 | c92941ff | 8.4 | 18.7 | 13.3 | 64 | 43 |
| 9 | 16cebb7f | 5.2 | 11.5 | 12.1 | 31 | 13 |
| 10 | c92941ff | 7.3 | 14.0 | 13.3 | 65 | 4 |
| 11 | 16cebb7f | 5.2 | 12.6 | 11.8 | 31 | 2 |
| 12 | c92941ff | 9.0 | 23.7 | 13.6 | 64 | 53 |

On a quiet host, a receipt takes about 2 ms longer at p50 and at p99, and the nodes take one more core. That rests on two
quiet runs of the new code. Its other four missed the target of 15 ms. The old code missed it in one of its two busy runs, so
the new code has less room on a busy host.

The stages put most of it on the rule for sealing. Delivery, which now ends with the chain's fsync, went from 0.7 to
1.9 ms at p50, and the permit, which is no longer asked for early, from 0.02 to 0.4 ms. With the anchor, delivery takes 2.2 ms.

## Later code

Six more runs compared 16cebb7f with 036bdaa8. These latencies are of all requests, so they cannot be compared with those above.
Every request was served, and every audit was clean.

| run | code | p50, ms | p99, ms | cores of the nodes | withheld, s |
| --- | --- | --- | --- | --- | --- |
| 13 | 16cebb7f | 8.2 | 25.0 | 12.5 | 83 |
| 14 | 036bdaa8 | 7.6 | 20.2 | 13.9 | 4 |
| 15 | 16cebb7f | 5.3 | 12.6 | 12.1 | 6 |
| 16 | 036bdaa8 | 7.5 | 17.5 | 13.3 | 3 |
| 17 | 16cebb7f | 5.9 | 22.4 | 11.2 | 2 |
| 18 | 036bdaa8 | 7.4 | 24.3 | 13.2 | 3 |

The new code missed 15 ms in all three, although the host withheld little. The old code missed it in two.

With the last fixes, but for two small ones, every request was again served, and every audit clean.

| run | code | p50, ms | p99, ms | cores of the nodes | withheld, s |
| --- | --- | --- | --- | --- | --- |
| 19 | 16cebb7f | 5.5 | 13.7 | 13.1 | 14 |
| 20 | c54e401c | 8.5 | 20.3 | 14.3 | 7 |
| 21 | 16cebb7f | 5.9 | 13.5 | 13.2 | 30 |
| 22 | c54e401c | 8.6 | 18.4 | 13.8 | 16 |
| 23 | 16cebb7f | 5.6 | 12.4 | 12.7 | 7 |
| 24 | c54e401c | 7.6 | 14.0 | 13.2 | 2 |

## Stalls

stalls.json ran in turn on 16cebb7f and 62a7b55f, three times each. No promise broke, and all six audits were clean.

| commit | p50, ms | refused around the stall of 2 s | refused in all |
| --- | --- | --- | --- |
| 16cebb7f | 6.1, 5.5, 5.7 | 4,442, 4,287, 4,616 | 235,186, 226,070, 236,901 |
| 62a7b55f | 8.6, 9.3, 8.5 | 20,733, 20,389, 21,848 | 261,184, 261,662, 263,667 |

A quarter of that load accepts only the next block. The likely cause of the further refusals is the fix of bug 1333: such a request
is now refused once its block has closed, where it used to get a later one, and its sender's next nonces are then too high.
