# Gateways judge a cut by the leader's total rate

[The leader's grants](grants.md) have since replaced all of this.

In overload a gateway *cuts* its budget, which is what it may have under way at the leader, so that the queue stands where light
clients can pass it ([budget.md](budget.md)). **Decided:** the leader's heartbeat says how much it has decided in all, and for how many
gateways. A cut is eased by that shared figure. It begins with any lasting refusals, and is never given up while they last.

## The problem

With three gateways and three times the capacity, a light client's median was about 60 to 100 ms for two seconds, and then 150 to 850 ms.
A log of each review showed why. A gateway eased its cut whenever *its own* rate fell below nine tenths of what it had been. What one
gained the others lost, so they eased too. The round trip passed 150 ms, which marked the cut as futile, and that gateway took a whole
budget for 16 s. That made the others' cuts futile as well. In the model's tests the gateways had begun with equal shares, and had no noise.

## The design

- **Any refusals above a 32nd of the answers cut the budget.** A cut may cost a tenth of the total, or a fifth once the round trip is over
  50 ms, but only half of what is refused. So it cannot keep itself in force, and slight overload needs no exception.
- **A gateway also eases while it has under 85% of an equal share.** That replaces the rule for futile cuts.
- **The capacity follows the total up.** It falls if easing only lengthens the round trip. Every 4 s all gateways add 15 ms of work. That
  replaces the whole budget of 0.7 s in every 30.
- **While the total is below what was served before the cut**, they try half as much again once a second ([bug 2921](bugs/2921-a-silent-leader-at-the-peak.md)).
- **A cut budget is given out in lumps**, so that frames and entries do not split ever further.
- **In overload, a request goes out of turn only after 500 ms**, not 100. Nearly all of a flood's queue was older than 100 ms, so turns had a quarter of
  the capacity. In the model, 100 clients with half of a fair share each waited 265 ms, and 126 with this change.
- **A flood's refusals are written every 25 ms.** By a profile, a refusal cost 20 µs: 3 to read, 3.5 to parse, 7.5 to write, and 5 to wake a goroutine for
  that. No sender is recovered, as before. We did not measure this change by itself.

## Measured

`go test ./e2e -run OverloadFigures -measure -v`, on 18 cores of a machine that others kept busy, with data in memory. 200 addresses offer three
times the capacity for 10 s, to three gateways. The figures leave out the first two seconds. **Each row is one run.** The capacity is read from
the ramp of the same run, and varied by half between runs, so compare shares and latencies, and not rates.

| Confined | Version | Capacity | Served | Light client: medians of the seconds; longest |
| --- | --- | --- | --- | --- |
| The sequencers, to one core | before | 22,000 | 15,400 (70%) | 58 to 287; 733 ms |
| | lumps and slight overload, by each gateway's own rate | 24,000 or more | 33,900 | 61 to 373; 629 ms |
| | the total rate, but still with futile cuts | 21,000 | 21,000 | 245 to 547; 691 ms |
| | without those | 20,000 | 19,000 | 32 to 79; 277 ms |
| | **and a capacity that follows the total** | 23,000 | 21,000 (91%) | 41 to 148; 239 ms |
| All nodes, to four cores | before | 25,000 | 20,300 (81%) | 104 to 855; 1,087 ms |
| | lumps and slight overload | 27,000 | 24,900 | 85 to 501; 1,056 ms |
| | the total rate, with futile cuts | 25,000 | 18,000 | 41 to 283; 536 ms |
| | without those | 25,000 | 15,800 (63%) | 44 to 106; 484 ms |
| | **and a capacity that follows the total** | 28,000 | 24,300 (87%) | 49 to 166; 412 ms |

**The target of a p99 under 100 ms is met in the model, and missed on these starved nodes.** They have a p99 of 100 ms at nine tenths of their capacity,
with no flood at all. With fixed budgets of 128, 256, 512, 1,024 and 4,096 units, and no lumps, the sequencers on one core served 14, 16, 17, 18 and 22
thousand a second. So a short queue does cost such nodes throughput.

## What failed

- **A capacity that is measured once, at the cut.** One stall at that moment made it half of the truth, and 63% were served.
- **A capacity that fades while the cut is eased.** On paper it ratchets down to nothing behind a long round trip.
- **Calling easing useless when the rate has not risen.** The average still remembers its fall, so a leader 80 ms away served 56%. The round
  trip must have grown too.
- **The wait in the leader's queue as the signal.** Not built: on one core its median was 0.02 ms. The time goes by in sockets and in the scheduler.

## A round trip that has just grown

A cut begins at 30 ms of work, which is far too little if the cause of the refusals is distance. No gateway can tell that from a queue beforehand,
but the cut itself does: it empties the queue, and the round trip that is left is distance. These are thousands served in each second, in the
gateway's model, with two gateways.

| case | before | with the fix |
| --- | --- | --- |
| 40,000 offered; the round trip becomes 310 ms | 20, 13, 3, 11, 30, 37, 10, 6, 20, 40, 27, 4 | 20, 13, 31, and then all |
| the same at 600 ms | 9, 10, 0, 4, 13, 26, 18, 1, 4, 11, 24, 27 | 9, 10, 13, 28, 23, 13, 3, 13, 27, 26, 14, 26 |
| 90,000 offered to a capacity of 60,000; 160 ms | 47, 13, 20, 52, 42 | 47, 24, 58, 43, 44 |
| 40,000 of 45,000, after a slow spell; 100 ms | 11, 33, 39, 40 | 28, 40, 40, 40 |
| the same at 160 ms | 8, 24, 40, 39 | 27, 41, 40, 39 |

We did not keep the distance as a floor under the cut. If the distance ended in a flood, the queue would take its place, and keep the floor up.
A round trip of 600 ms still swings.

## Two ways in which a long queue came back

We found both in the model, by playing floods for 30 s, and unevenly. The capacity is 60,000 in the first two rows, and 30,000 in the others.
A cell has the thousands served, and a light client's longest wait in 2 s, once the flood is 6 s old.

| case | before | after |
| --- | --- | --- |
| 70,000, evenly | 59; from 90 ms up to 400, over 20 s | 59; 77 to 99 ms |
| 38,000 at one gateway, and a flood at the other | 29 to 37 and 22 to 30; 78 to 403 ms | 38 and 21; 72 to 93 ms |
| A flood reaches the second gateway a second later, with its first request | 29; 620 to 650 ms | 29; 121 to 145 ms |
| A flood from both gateways' start, at a round trip of 80 ms | 29; 200 to 220 ms | 29; 115 to 137 ms |
| the same at 160 ms | 29; 570 to 580 ms | **21 to 22**; 183 to 193 ms |

The first two are [bug 3361](bugs/3361-a-flood-at-one-gateway-makes-a-queue-for-all.md), and we measured them with its fix alone. The others are
[bug 3362](bugs/3362-a-gateway-that-starts-in-a-flood-keeps-its-queue.md). The first fix alone failed the test of equal shares: one gateway there had the second
bug, and the others had made up for it with as long a queue of their own. To cap the first round trip at 30 ms also cost a quarter of the capacity
at 80 ms. To let the first cut confirm it failed that test again, since the other gateways' queues confirmed it.

## What is left

A load just at the capacity is refused nothing, and stands in a queue of up to 300 ms. No gateway can tell that from a leader that is late but keeps
up, which a cut would harm ([bug 1120](bugs/1120-budget-starves-a-gateway.md)). A flood's first second looks like a burst.
