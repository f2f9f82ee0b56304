# Legs before signatures

## The problem

Chains pulled their legs from a follower, some milliseconds after the leader had signed. When all sequencers were killed, receipts that
clients already held broke, because their legs had not left yet.

## The two designs

- **Send first.** The leader writes the legs to each chain's socket, and then signs. The kernel sends them even if the process dies.
  A socket that is full or closed is not waited for.
- **Wait for the chains.** The leader signs once every chain has acknowledged the legs. This is commit `4909d04`, which the next commit removes.
  It is the cheapest form that we could think of: a chain acknowledges on reading, before it checks or stores anything. A batch is signed whole,
  so every receipt waits for every chain. A chain that takes over 20 ms is left out until it has caught up.

## Numbers

steady.json, alternately, on a 32-core machine that ran nothing else. Seeds 1631 to 1633; the host took 7 cores during the first pair.

| | p50, ms | p99, ms | the nodes' cores |
| --- | --- | --- | --- |
| send first (`66588d0`) | 12.4, 7.0, 6.2 | 32.6, 14.5, 11.5 | 12.5, 13.0, 13.2 |
| wait for the chains | 10.6, 7.1, 7.7 | 26.6, 13.5, 14.9 | 12.9, 13.5, 13.5 |

Two earlier pairs on another machine, disturbed by other work, had p50 5.9 and 5.1 against 5.8 and 5.9, and p99 21.5 and 17.3 against 12.8 and 12.9.
We had expected waiting to be clearly slower. **On one machine the latency does not differ by more than the runs vary.** Waiting costs 0.3 to 0.6 cores.
On separate machines it adds a fourth round trip to three; we did not measure that.

## The choice: send first

Waiting cannot meet the rule that a slow or dead chain delays nobody else's receipt: each time that any chain stumbles, all receipts wait 20 ms,
which is more than the target for p99. And because of that timeout it is no complete protection either.

What sending first leaves open is the loss of all sequencers' *machines* at once. [The independent check](runs/check-of-stalls.md) met it twice, in
runs with 25 such losses each: 13 and 63 signed promises broke, and were paid. Waiting would probably have saved the 13. It would not have saved
most of the 63, whose chain's socket had been stuck for 84 ms.

## What it took

- The leader now streams to every chain, and a chain prefers the leader as its source. The leader's link carries the legs, which a follower's did before.
- A chain gets a message every millisecond, where it got one every five. It lets them gather for 5 ms, since checking signatures is cheapest for many at once.
- We first answered a chain's Pull at once, which let a faulty chain fill the queue that receipts share. Then we left it to the next tick, which let
  receipts overtake legs for 5 ms. Now the tick answers, except that a small backlog still goes out before the receipts.
