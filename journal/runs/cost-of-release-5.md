# What the fixes of release 5 cost

`workloads/steady.json` ran on 16cebb7f and on 4a4488d3 in turn, three times each, on a virtual machine with 32 cores (AMD
EPYC) that ran nothing else. Latencies are those of one chain, Quay; the others were within 0.2 ms. "Withheld" is the time for
which the host kept the machine's cores waiting. Every audit was clean, and no promise broke.

| run | code | p50, ms | p99, ms | cores of the nodes | chains' writes, MB/s | withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 16cebb7f | 7.1 | 37.8 | 13.0 | 31 | 145 |
| 2 | 4a4488d3 | 8.8 | 22.6 | 13.7 | 63 | 59 |
| 3 | 16cebb7f | 5.2 | 11.6 | 12.5 | 31 | 5 |
| 4 | 4a4488d3 | 8.0 | 17.4 | 13.6 | 64 | 40 |
| 5 | 16cebb7f | 5.5 | 11.7 | 12.6 | 32 | 7 |
| 6 | 4a4488d3 | 7.1 | 14.0 | 13.8 | 65 | 9 |

On a quiet host, a receipt takes about 1.7 ms longer at p50 and 2.3 ms at p99, and the nodes take one more core. That rests on
one quiet run of the new code. Its other two missed the target of 15 ms, as the old code's busy run did.

The stages put nearly all of it on the rule for sealing. Delivery, which now ends with the chain's fsync, went from 0.7 to
1.9 ms at p50, and the permit, which is no longer asked for early, from 0.02 to 0.4 ms.
