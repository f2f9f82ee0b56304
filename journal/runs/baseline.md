# The baseline, `17f9d05`

The baseline is commit `17f9d05`, the first commit with the whole main job working and audited, and with no tuning at
all. Later versions are measured against it. The baseline carried the load of 40,000 requests a second, but missed the
target for latency by far.

These runs were made at `22f426e`, three commits earlier. The nodes are the same in both commits, but the load
generator's garbage collection was tuned in between.

    keelhaul bench --workload workloads/NAME.json --dir D --seed N --report R

One 32-core virtual machine held all 16 nodes and the load generator. Its cores are shared with other tenants, and are
slower than the plan assumed. Recovering one signature took 55 µs on an idle machine and 127 µs with all cores busy,
where the plan assumed 44 µs.

| workload, seed | receipts a second | p50 | p99 | worst 10 s | broken | audit | nodes' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| smoke, 1 | 479 | 3.7 ms | 9.2 ms | 10.4 ms | 58, all on Quay as its lag began, all paid | clean | 5.3 |
| steady, 1 (profiled for 5 s) | 40,005 | 109 ms | 334 ms | 408 ms | 0 | clean | 19.3 |
| steady, 2 | 37,779; 5% refused as `overloaded` | 551 ms | 1,569 ms | 1,970 ms | 0 | clean | 18.3 |
| hot-blocks, 1 | 33,079 | 125 ms | 1,339 ms | 1,565 ms | 0 | clean | 17.1 |

- In smoke, killing the leader left a gap of 29 ms between receipts, and broke no promise.
- In the rush of hot-blocks, 13 blocks of the chain Otterby were 100.0% full, and none was overbooked. 191,544 requests
  were refused with `block_full`, and the other five chains took 505,437 legs in the meantime. In that workload's mint,
  15,781 requests got `account_busy`.
- `keelhaul replay` of the second steady run judged the same 2,417,066 promises to be honored.

**The baseline carries the load, and misses the 15 ms by a factor of 20 to 100.** The machine was saturated. Profiles
showed three causes, and each has its own file:

- Every sender was recovered twice ([lanes.md](../lanes.md)).
- Sixteen Go runtimes each assumed that they had all 32 cores ([runtime.md](../runtime.md)).
- A whole batch was hashed again for each repeated request ([repeats.md](../repeats.md)).
