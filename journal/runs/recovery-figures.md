# Stalls and restarts, measured

These runs followed [late entries](../late-entries.md), [legs before signatures](../legs-first.md) and [state by its lifetime](../state-by-lifetime.md).
Each was `keelhaul bench --workload workloads/NAME.json --seed N` on a 32-core virtual machine. No run was repeated, and every audit was clean.

## Three seeds of each workload, at `114c534`

The machine ran nothing else. The host was busy during seed 1614. Times are in milliseconds.

| restarts.json | 1611 | 1613 | 1615 | wanted | at `670e5d2` |
| --- | --- | --- | --- | --- | --- |
| ready on its own disk | 1,298 | 1,314 | 1,368 | 3,000 | up to 30,000 |
| ready on an empty disk | 4,230 | 4,153 | 4,037 | 6,000 | |
| service after all restart: the gap, less the second for which they were down | 1,323 | 1,327 | 1,132 | 3,000 | 6,000 to 15,000 |
| broken, all asked for in the second of that kill; and those that no client held | 90; 19 | 99; 18 | 114; 5 | | |
| p50; p99 | 6.1; 27 | 5.9; 16 | 5.8; 15 | | |

| | 1612 | 1614 | 1616 |
| --- | --- | --- | --- |
| stalls.json: broken | 0 | 0 | 0 |
| its gaps for stalls of 700, 2,000 and 8,000 | 710, 2,111, 8,109 | 705, 2,013, 8,126 | 717, 2,011, 8,092 |
| failover.json: broken | 0 | 0 | 0 |
| its gaps for the pause and the isolation | 136, 147 | 145, 144 | 139, 132 |
| its gaps for the kills | 37, 37, 24 | 29, 33, 32 | 32, 30, 35 |
| ready after the first two kills | 1,437, 1,819 | 1,554, 2,046 | 1,331, 1,772 |
| its p50; p99 | 6.2; 19.7 | 10.5; 31 | 7.3; 18.4 |
| disks.json: broken, all asked for in the second in which all were killed | 115 | 147 | 72 |
| its gap for that kill, with a second down | 1,963 | 2,036 | 1,845 |
| ready after a wipe, a rewind and damage | 2,114, 1,977, 1,116 | 2,369, 2,250, 1,352 | 2,196, 2,063, 1,256 |
| lag.json: legs missed on Quay and on Tallis, and none elsewhere | 3,917; 9,652 | 3,872; 9,748 | 3,849; 9,711 |

**Those reports could not say whether a broken promise's receipt was held before the kill.** So the report gained `firstReceiptAt`, and the next
runs have it. [The independent check](check-of-stalls.md) judges the same rule.

## At `38b354e`

- **All sequencers killed six times** for a second, at full load (disks.json's traffic, seed 1624). 304 promises broke. Every one of their receipts
  came after the restart, so none was held before a kill. Service was back in 550 to 771 ms.
- **All sequencers paused six times** for 2.5 s, likewise. **Three of the pauses broke 199 promises in all**: those of the entry that the leader had in hand.
  They were signed after the pause, and paid. See [late entries](../late-entries.md).
- **soak.json**, seed 1625, beside a few short compilations: 72,001,878 receipts, and nothing broken or refused. No election, and a longest gap of 32 ms.
  p50 4.5, p99 11.1, worst 10 s 50. The median to the seal was 1,495. The sequencers' peak memory was 1,019, 939 and 934 MiB, against 1,280 wanted.
  This is one seed, where three were asked for. The largest sequencer in the fifteen runs above had 894 to 1,079 MiB.
- **The simulation**: 50,000 seeds each of `TestSeeds` and `TestStalls`, from 3,000,000, all passed. The 100,000 before them, from 2,000,000,
  had found [two bugs](../state-by-lifetime.md#what-we-got-wrong).

## What it costs without faults

steady.json, alternately, on one machine, with seeds 1641 to 1643. The host took 6 to 8 cores at times during the second pair.

| | p50, ms | p99, ms | the nodes' cores | their memory, GiB |
| --- | --- | --- | --- | --- |
| before this work, with prices and budgets | 4.1, 4.8, 4.4 | 7.9, 13.4, 8.5 | 9.5, 9.6, 9.7 | 9.7 to 9.9 |
| after it, with the code of `d7b8ede` | **4.5, 5.6, 4.7** | 7.6, **18.2**, 8.5 | **10.1, 9.8, 10.0** | 7.7 |

The median is 0.3 to 0.8 ms slower; we have not traced why. The chains take half a core more, probably because they now get a message every millisecond.

## Prices and budgets, before all this

One run each with seed 1501, after [prices](../prices.md) and [budgets](../budgets.md): steady.json had p50 4.7 and p99 10.7 on 9.4 cores and 9.8 GiB, and double.json 7.4 and 19.3.
Neither they nor failover.json refused anything. hot-blocks.json filled Otterby's blocks, and refused 409,712 requests as underpriced. No run met `exposure_limit`.
