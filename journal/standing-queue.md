# Overload is a queue that does not shrink

A gateway keeps only a budget of work at the leader. The rest waits in one fair queue, which may grow for 300 ms and must
then shrink. This replaced the load shedder's reviews and the two lanes of [overload.md](overload.md). That page's rule
remains only as the bound on memory. This page describes release 3. [budget.md](budget.md) has since replaced its budget.

## The problem

The load shedder judged the whole backlog, most of which was at the leader. So it could not tell a long round trip from a
queue, and could refuse requests while the leader had room. Nobody could overtake the 32 frames that each gateway had sent
([bug 26](bugs/026-overload-refuses-light-clients.md)). Whether a backlog was falling was judged every 50 ms, with three
counters, and each shape of flood needed another case ([bug 671](bugs/671-steady-flood-is-shed-late.md)).

## The design

- **The budget** (`forwarder/budget.go`) is what the leader answers within a target round trip of 80 ms or more. Unless it
  has lately been used up, it is at least 4,096 units and does not shrink, so it does nothing at an ordinary load.
- **The queue** (`gateway/waiting.go`) is a `fairqueue.Line`, with the same tree of clients and connections that orders
  the turns of public reads. Requests enter the tree only if some must stay behind. A client with nothing waiting passes
  even a queue that is held, at up to 250 units a second in all.
- **The rule.** From the moment when it was last empty, the queue may hold what was then under way, and what arrives in
  300 ms plus the leader's longest pause. That allowance falls at a tenth of the rate of those arrivals, and by a third of
  all that is refused. A failover's backlog drains faster than that. A request is refused only while others wait, so
  refusing leaves no core idle.

## Measured

One quiet machine with 32 cores. A role is confined with `taskset`. The capacity is the best two seconds of a ramp, and a
flood of `workloads/overload.json` from 200 addresses follows for 10 s. A light client makes 20 requests a second, each
on a new connection. Each row is **one run**, with a clean audit, no election and no unanswered request. The capacity of
one core varied twofold between runs, so small differences mean nothing.

| short of cores | version | capacity | flood | served | light client: median, longest, failed | p99 in the third second after |
| --- | --- | --- | --- | --- | --- | --- |
| sequencers, two cores | target 80 ms | 41,000 | 2.6 times | 36,200 (88%) | 92 ms, 370 ms, 0 | 70 ms (44 before) |
| | target 30 ms | 37,900 | 2.8 | 29,500 (78%) | 29 ms, 252 ms, 0 | 69 ms (33) |
| sequencers, one core | release 2 | 14,800 | 4.1 | 13,800 (93%) | 906 ms, 2.9 s, **78** of 480 | 127 ms |
| | target 80 ms | 11,300 | 5.3 | 10,000 (88%) | 93 ms, 682 ms, 0 | 120 ms |
| | target 30 ms | 20,500 | 2.9 | 13,100 (64%) | 37 ms, 503 ms, 0 | 106 ms |
| the only gateway, one core | release 2 | 12,100 | 5.0 | 5,900 (49%) | 246 ms, 1.1 s, **23** of 480 | 72 ms |
| | target 80 ms | 12,700 | 4.7 | 8,100 (64%) | 242 ms, 625 ms, 0 | 170 ms |
| | and paused reads | 13,800 | 4.4 | 5,700 (42%) | 317 ms, 1.3 s, 0 | 78 ms |

**The target is a real trade-off.** At 30 ms a light client's median stays near its calm 25 ms, but less than 80% is served,
probably because the leader's entries are smaller. We chose 80 ms. In the row with 64%, a receipt costs about 79 µs and a
refusal 7 µs, which predicts 81% at three times the capacity.

These runs came before the last five changes under "What failed". Three single runs on a busy machine came before only the
last two or three. There the ramp underrates the capacity, since more than that was served.

| short of cores | load | served | light client: median, longest, failed | p99 in the second second after |
| --- | --- | --- | --- | --- |
| sequencers, two cores | 3.3 times 24,300 | 27,200 | 160 ms, 549 ms, 0 | 77 ms |
| the only gateway, one core | 3.0 times 11,800 | 13,900 | 234 ms, 625 ms, 0 | 23 ms |
| the same, while the leader falls silent | 0.9 times 11,100 | all, through an election | 22 ms, 211 ms, 0 | |

## What failed

- **Reading a refused socket only every 25 ms**, off the poller ([the patch](standing-queue-paused-reads.patch)). A busy
  poller comes round less often than that by itself, so the reads became more. Letting only one such socket be read at a
  time was worse still: requests waited 10 s in their sockets.
- **Refusing whoever has more than the average waiting.** Half of a flood is always below the average, so the queue grew.
  A share is now a part of the allowed length.
- **Probes that took their first answer for the base round trip.** In a model with ten gateways, each took the others'
  queue for distance, and the base rose from 5 to 125 ms. A probe now waits for a second answer.
- **Shrinking the budget to what the slowest answer allows.** On a noisy leader it stayed at its minimum.
- **Probing only while the budget is used up.** After a fast burst, a flood that waits for its answers fitted into the
  budget and queued at the leader. We take that for the cause of one failure of the test of overload on two cores.
- **Shrinking the allowance by a tenth of what is accepted.** A flood that waits for its answers offers too little for that.
- **A target of twice the base, with a probe every 16 round trips.** On nine gateway machines with round trips of 25 to
  45 ms, 110,000 a second were served and the leader was often idle. With a target of 300 ms and a newer book, 134,000 were.
  Some gateways got a quarter of what others did. The target is now five times a short base, probes are a third as frequent,
  and each gateway adds the same amount in each round trip. Twelve gateway machines then served 104,000 to 114,000 of 250,000
  a second, and 103,000 of 150,000, with a leader that was never idle.
- **Letting only 32 units pass a held queue at once.** After a stall of a second on two cores, 14 light requests were
  refused, in one of ten runs of the test of overload. We think that they had arrived together, and so had to queue.
- **Parsing every large request as it came.** Under the race detector, 64 of them took all of a gateway's cores, and two were
  served in 40 s. Now clients take turns, and a request that gets none in a second is refused unparsed.

## What is left

In release 3 the model in the tests met six bounds only in a looser form than release 2 did. They are [restored](budget.md#the-six-bounds).

A light client waits for the leader's queue, because the leader takes a session's frames in order. A second session for
light clients would end that. At a gateway that is short of cores, the wait is in the sockets and in Go's scheduler.
The slowest hundredth of a flood's refusals takes about 2 s, since a busy connection fills its queue before the rule acts.
