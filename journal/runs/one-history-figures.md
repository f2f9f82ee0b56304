# What one history costs at full load

Commit 818bb0a and the redesign took turns on a virtual machine with 32 cores (AMD EPYC) and one disk, which ran all 16
nodes and the load. Each cell has three runs, in the order of their seeds. All audits were clean, and no promise broke.

## steady.json, seeds 8301 to 8303, at commit 1e3479d

We ran these because of the busy host in the next section. Only in 818bb0a's first run did the host withhold over a core.

| | 818bb0a | the redesign |
| --- | --- | --- |
| p50, ms | 15.5, 14.1, 13.7 | 14.8, 14.2, 14.3 |
| p99, ms | 37.1, 21.8, 21.8 | 26.9, 22.7, 22.0 |
| Cores of all nodes | 13.0, 12.1, 11.8 | 13.4, 12.6, 12.7 |
| Peak memory of all nodes, MiB | 4,864, 4,961, 4,908 | 5,126, 5,082, 5,056 |

## steady.json, seeds 8201 to 8203, at commit 380d728

The host was busy, so these runs show that nothing breaks, and little about latency.

| | 818bb0a | the redesign |
| --- | --- | --- |
| Cores withheld in the worst second | 9.1, 10.2, 6.8 | 5.4, 8.4, 5.9 |
| p50, ms | 20.1, 18.7, 20.7 | 20.5, 46.6, 19.7 |
| p99, ms | 96.5, 889, 47.2 | 50.7, 158, 44.4 |
| Requests refused | 0, 55,920, 0 | 0, 0, 0 |
| Cores of settlement | 0.64, 0.52, 0.54 | 1.15, 1.70, 0.98 |
| Settlement's writes, MB/s | 21, 19, 21 | 136, 133, 136 |

## failover.json, seeds 8101 to 8103, at commit 0cf7fdb

That commit has the members' copies, but not yet the sequencers' anchors.

| | 818bb0a | the redesign |
| --- | --- | --- |
| Cores withheld in the worst second | 7.0, 1.7, none reported | 2.1, 1.8, 2.3 |
| Longest gap, ms | 183, 166, 166 | 206, 172, 218 |
| p50, ms | 19.1, 15.3, 14.8 | 19.0, 16.5, 16.5 |
| p99, ms | 116, 59.8, 61.8 | 116, 69.9, 67.8 |
| Processor seconds of the whole run | 1,765, 1,750, 1,682 | 1,836, 1,828, 1,827 |

The redesign takes about 4% more processor time, and settlement writes six times as much. The longest gap was longer in
all three pairs, by 6 to 52 ms. We did not look for the cause.
