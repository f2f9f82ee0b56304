# Stalls and restarts, measured

These runs measured [late entries](../late-entries.md), [legs before signatures](../legs-first.md) and
[storing state by its lifetime](../state-by-lifetime.md). Stalls of the disks broke no promise, and a restarted
sequencer was ready in under the 3 s that we wanted. Killing or pausing all sequencers at once still broke promises that
had not been signed, and the median latency rose a little.

Each run was `keelhaul bench --workload workloads/NAME.json --seed N` on a 32-core virtual machine. No run was repeated,
and every audit was clean.

## Three seeds of each workload, at `114c534`

The machine ran nothing else, but its host was busy during seed 1614. The columns are seeds, and times are in
milliseconds.

| restarts.json | 1611 | 1613 | 1615 | wanted | at `670e5d2` |
| --- | --- | --- | --- | --- | --- |
| a sequencer is ready on its own disk | 1,298 | 1,314 | 1,368 | 3,000 | up to 30,000 |
| a sequencer is ready on an empty disk | 4,230 | 4,153 | 4,037 | 6,000 | |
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

**Those reports could not say whether a client held a broken promise's receipt before the kill.** So we added
`firstReceiptAt` to the report, and the next runs have it. [The independent check](check-of-stalls.md) judges the same
rule.

## At `38b354e`

- **All sequencers were killed six times**, for a second each, at full load (disks.json's traffic, seed 1624). 304
  promises broke. Every one of their receipts came after the restart, so no client held one before a kill. Service was
  back in 550 to 771 ms.
- **All sequencers were paused six times**, for 2.5 s each, under the same conditions. **Three of the pauses broke 199
  promises in all.** Those promises belonged to the entry that the leader was deciding when it was paused. They were
  signed after the pause, and their penalties were paid. See [late-entries.md](../late-entries.md).
- **soak.json** ran with seed 1625, beside a few short compilations. It had 72,001,878 receipts, no broken promise and
  no refusal. There was no election, and the longest gap was 32 ms. The p50 was 4.5 ms, the p99 11.1 ms, and the p99 of
  the worst 10 s was 50 ms. The median time to the seal was 1,495 ms. The sequencers' peak memory was 1,019, 939 and
  934 MiB, against a wanted maximum of 1,280 MiB. This is one seed, where three were asked for. In the fifteen runs
  above, the largest sequencer had 894 to 1,079 MiB.
- **The simulation** ran 50,000 seeds each of `TestSeeds` and `TestStalls`, starting from 3,000,000, and all passed. The
  100,000 seeds before them, starting from 2,000,000, had found [two bugs](../state-by-lifetime.md#what-we-got-wrong).

## What it costs without faults

The old and the new code ran steady.json alternately, on one machine, with seeds 1641 to 1643. The host withheld 6 to 8
cores at times during the second pair of runs.

| | p50, ms | p99, ms | the nodes' cores | their memory, GiB |
| --- | --- | --- | --- | --- |
| before this work, with prices and budgets | 4.1, 4.8, 4.4 | 7.9, 13.4, 8.5 | 9.5, 9.6, 9.7 | 9.7 to 9.9 |
| after it, with the code of `d7b8ede` | **4.5, 5.6, 4.7** | 7.6, **18.2**, 8.5 | **10.1, 9.8, 10.0** | 7.7 |

The median is 0.3 to 0.8 ms slower, and we have not traced why. The chains take half a core more, probably because they
now receive a message every millisecond.

## Prices and budgets, before all this

After [prices](../prices.md) and [budgets](../budgets.md) were added, each workload ran once with seed 1501. steady.json
had a p50 of 4.7 ms and a p99 of 10.7 ms, on 9.4 cores and 9.8 GiB. double.json had 7.4 and 19.3 ms. Neither of those
nor failover.json refused any request. hot-blocks.json filled the blocks of the chain Otterby, and had 409,712 requests
refused as underpriced. No run got `exposure_limit`.
