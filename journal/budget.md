# Only a flood cuts the budget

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
