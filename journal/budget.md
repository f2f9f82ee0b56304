# Only a flood cuts the budget

[one-rate-for-all-gateways.md](one-rate-for-all-gateways.md) has since replaced the rules by which a cut begins, is eased and ends.

A gateway's budget is the work that it may have under way at the leader. Release 3 [steered it by the round trip](standing-queue.md),
which starved gateways on a busy host ([bug 1120](bugs/1120-budget-starves-a-gateway.md)). Now it is 300 ms of work, and 30 ms in a flood.

## How we knew

We read each stage's mean, and each budget, every 3 s of double.json, on one virtual machine with 32 cores. This is the run that
showed the fault. Times are in ms. Each gateway had the same load.

| second | fsync | round trip | wait in the gateway | leader's loop | the four budgets, in units |
| --- | --- | --- | --- | --- | --- |
| 31 | 2 | 29 | 7 | 55% | 16,100; 13,100; 13,000; 14,100 |
| 34 | 7 | 90 | 26 | 47% | 6,500; 7,000; 7,200; 7,500 |
| 37 | 6 | 104 | 62 | 53% | 6,000; 4,600; **2,600**; 5,900 |
| 40 | 5 | 110 | 247 | 64% | 10,500; 12,100; 10,800; **2,100** |

For 6 s the p99 was about 2 s, and 50,000 requests were refused. A mean wait of 62 ms went with that p99, because turns leave a whole
backlog to the busiest connections.

The same machine then ran without each suspect, once for 42 s. The host's noise differed, so only the last three rows compare.

| release 3 | p50 / p99 | served | most cores stolen |
| --- | --- | --- | --- |
| as it is (two runs) | 60 / 271; 31 / 135 | all | 3.8; 3.5 |
| without sharing (the run above) | 65 / 809 | 98.5% | 4.7 |
| without a budget | 22 / 57 | all | 0.1 |
| without both | 17 / 46 | all | 0.3 |
| and without `divideCores`, with ten threads for a sequencer | 15 / 36 | all | 0.1 |

Sharing was not the cause, but it takes about one more core. The load lay just under its threshold, and a busy host also passes
for full links. So the threshold is now 64 MiB a second, not 56, and one host has no links. A permit took 1 to 2 ms on the quiet host,
so the fix of bug 981 was not the cause either.

## The design

- **The budget has two states.** It is cut while over a quarter of the load is refused. The cut is eased while the leader answers
  less than nine tenths of what it did before. So a load that keeps a cut in force is at least 1.2 times the capacity. There are no probes.
- **A cut leaves two round trips of the earlier load**, so that load can be served again as soon as the leader has recovered.
- **The rule for overload judges the queue together with what is under way**, so a change of the budget does not affect it. Once
  refusals have begun, a pause of the leader lets no more of the flood in.
- **Requests that have waited 100 ms get three quarters of what leaves**, oldest first.

The price is [a light client's latency in slight overload](bugs/026-overload-refuses-light-clients.md), which was about 100 ms. As in
release 2, a gateway whose round trip exceeds 300 ms gets 4,096 units through in each.

## Against release 3

Each pair ran in turn on one machine with 32 cores, once. Every audit was clean. "Stolen" is the most cores withheld in a second.

| load, seed | `862be762`: p50 / p99; served; stolen | now |
| --- | --- | --- |
| double.json for 36 s, 14011 | 62 / 297; all; 3.7 | 30 / 90; all; 3.6 |
| double.json, 14033 | 31 / 555; 98.9%; 1.7 | 17 / 238; all; 0.1 |
| double.json, 14023, with stalls of the disk | 54 / 2,081; 88.3%; 3.8 | 33 / **2,048; 84.3%**; 3.4 |
| overload.json with a flood of 14 s, 14021 | 70 / 2,048; 79.7%; 1.8 | 41 / 145; 84.9%; 0.9 |
| 70,000 a second, and 170,000 for 8 s, 14012 | 50 / 2,077; 76.4%; 2.2 | 59 / 739; **72.1%**; 3.4 |
| failover.json for 30 s, with a kill and a cut, 14013 | 7.3 / 83; all; 6.1 | 6.2 / 60; all; 0.5 |
| steady.json for 20 s, 14022 | 5.6 / 13.5; all; 0.4 | 6.1 / **16.2**; all; 1.6 |
| steady.json for 16 s, 14031 | 6.5 / 19.6; all; 1.0 | 7.7 / **41.5**; all; 7.5 |
| steady.json for 16 s, 14032 | 6.6 / 19.3; all; 3.4 | 6.1 / 14.3; all; 1.2 |

- **double.json still misses 15 ms.** On a quiet host a second's p99 is 25 to 60 ms. Nodes and load take 24 of the 32 cores, while the
  leader's loop is only half busy. All that was far worse came with a slow disk. In run 14023 the mean fsync was 23 to 53 ms for 6 to 12 s.
- In run 14033, sharing began after such a hiccup, and stayed on.
- The slowest refusal took 0.2 and 1.0 s in the two floods, against 2.2 and 2.5 s. Nothing was refused from the second second after them.
- In each pair of steady.json, the run with more stolen time was the slower. So they show neither a gain nor a loss.
- While the leader is cut off from the chains, the p99 is 60 to 70 ms. It was back at 13 ms in the next second.

## What failed

- **Halving the budget in each round trip, and doubling it when the rate fell.** With three gateways in the model, the one that cut
  first lost its share and gave up, and the round trip stayed at 400 ms. A cut is now made at once, and judged only after 700 ms.
- **Cutting again soon after a futile cut.** Gateways took turns at starving, and one served under a quarter. They now retry together.

## The six bounds

The model runs on a fake clock. `floods_test.go` has release 2's cases with release 2's numbers.

| bound | release 3 | now, as in release 2 | test |
| --- | --- | --- | --- |
| a slow leader | 98% within 300 ms | 99% within 250 ms | `TestAFailoverIsNotOverloadButASlowLeaderIs`, `TestRepeatedFailoversToAnUnevenLeaderAreNotOverload` |
| a flood's backlog | 1 s | 6,144 units, or 61 ms | `TestALastingFloodIsHeldToAShortBacklog` |
| late refusals at 5,000 a second | 5% | none | `TestWhatIsAdmittedAsOverloadBeginsIsAnsweredInTime` |
| the wait beside large requests | 400 ms, at another capacity | 150 ms | `TestNobodyWaitsLongInAFloodOfTheLargestRequests` |
| a flood that waits for its answers | refused within 3.5 s | 1 s | `TestAFloodOfLargeRequestsBearsItsOwnCost`, `TestWhichBacklogsAreOverload` |
| waves | refused only above the capacity | refused if long for half of the time | `TestWhichBacklogsAreOverload` |

The long round trip carries 15,000 a second again. No test lasts until the moment, after 30 s of a flood, when the budget is whole.
