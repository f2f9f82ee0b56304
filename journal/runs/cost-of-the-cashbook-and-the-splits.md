# What the cashbook and the new packages cost

`keelhaul bench --workload workloads/steady.json` ran at 3f7daad9 and at 19768d49, in turn, on a virtual machine with 32 cores and one
disk that ran nothing else. No change in between was meant to gain speed. "Stolen" is the most cores that the host withheld in a second.

| order | commit | p50, ms | p99, ms | p99 of the worst 10 s | cores of the nodes | MB/s written | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3f7daad9 | 10.1 | 26.3 | 31.9 | 14.1 | 344 | 3.6 |
| 2 | 19768d49 | 8.7 | 19.5 | 23.7 | 13.6 | 344 | 2.5 |
| 3 | 3f7daad9 | 10.0 | 26.2 | 32.6 | 13.2 | 343 | 6.9 |
| 4 | 19768d49 | 14.6 | 65.8 | 84.7 | 13.3 | 340 | 8.9 |
| 5 | 3f7daad9 | 27.7 | 133.1 | 183.3 | 12.8 | 336 | 10.7 |
| 6 | 19768d49 | 11.4 | 84.5 | 130.6 | 13.2 | 342 | 8.0 |

Each run served all 2,400,298 requests, broke no promise and had a clean audit. Cores, writes and memory (7.2 to 7.5 GiB) are the same.

Only the second run had under three cores stolen, and it misses 15 ms. The other latencies follow the host, and cannot tell the two
commits apart. The workload has no payouts, so it says little of the cashbook's pages. [That run](cashbook-at-full-load.md) has those.
