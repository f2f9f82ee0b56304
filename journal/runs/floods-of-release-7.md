# Floods and failovers on one machine

f030f396 and ee1d114a ran in turn, each with its own load generator, on two virtual machines with 32 cores and one disk. Every audit was clean, and no promise broke.
`overload.json` offers 100,000 requests a second for 20 s, and 15,000 before and after. The rows are in the order of the runs, and the first is from the first machine.

| served, f030f396 | ee1d114a | the receipts' p99 in ms, f030f396 | ee1d114a | withheld cores, f030f396 | ee1d114a |
| --- | --- | --- | --- | --- | --- |
| 69% | 85% | 2,154 | 1,315 | 16.4 | 10.8 |
| 79% | 82% | 1,565 | 741 | 2.8 | 9.8 |
| 98% | 97% | 844 | 571 | 0.5 | 3.5 |
| 88% | 86% | 532 | 756 | 0.1 | 0.4 |
| 90% | 91% | 885 | 318 | 0.2 | 1.7 |

So the grants serve as much, and the slowest receipts came sooner in four pairs of five. With either, the rate mostly fell to between 40,000 and 60,000 in the flood's second half.

**In the first row, ee1d114a served only 3,000 to 5,000 of 15,000 in the run's last four seconds, 6 s after the flood.** The lead had moved once in that run. Its logs were not kept, and it did not recur.
See [bug 4511](../bugs/4511-a-collapse-after-a-flood.md).

`failover.json` and `bursts.json` ran once with each, mostly on a starved host, and nothing was refused. The six gaps were 43 to 201 ms with f030f396, and 30 to 204 with ee1d114a.
