# Legs before signatures

The leader writes an entry's legs to the chains' sockets before it signs the entry's receipts, but it does not wait for
the chains to acknowledge them. A signed promise therefore survives the death of all sequencer processes, though not
always the loss of all their machines. [The leader then waited](permits.md), and now [a client chooses](receipt-at-the-commit.md).

## The problem

Chains pulled their legs from a follower, some milliseconds after the leader had signed the receipts. When all
sequencers were killed, promises whose receipts clients already held broke, because their legs had not been sent yet.

## The two designs

- **Send first.** The leader writes the legs to each chain's socket, and then signs. The kernel sends the legs even if
  the process dies. The leader does not wait for a socket that is full or closed.
- **Wait for the chains.** The leader signs once every chain has acknowledged the legs. This design is commit `4909d04`,
  which the next commit removes. We built the cheapest form that we could think of, in which a chain acknowledges legs
  as soon as it has read them, before it checks or stores anything. A batch is signed as a whole, so every receipt waits
  for every chain. A chain that takes over 20 ms is not waited for until it has caught up.

## Numbers

The two designs ran steady.json alternately, on a 32-core machine that ran nothing else, with seeds 1631 to 1633. The
host withheld 7 cores during the first pair of runs.

| | p50, ms | p99, ms | the nodes' cores |
| --- | --- | --- | --- |
| send first (`66588d0`) | 12.4, 7.0, 6.2 | 32.6, 14.5, 11.5 | 12.5, 13.0, 13.2 |
| wait for the chains | 10.6, 7.1, 7.7 | 26.6, 13.5, 14.9 | 12.9, 13.5, 13.5 |

Two earlier pairs of runs on another machine were disturbed by other work. They had a p50 of 5.9 and 5.1 ms against 5.8
and 5.9 ms, and a p99 of 21.5 and 17.3 ms against 12.8 and 12.9 ms. We had expected waiting to be clearly slower. **On
one machine, the latency of the designs differs by no more than the runs vary.** Waiting costs 0.3 to 0.6 cores. On
separate machines, waiting adds a fourth round trip to the three that a receipt needs; we did not measure that.

## The choice: send first

Waiting cannot meet the rule that a slow or dead chain must not delay receipts for other chains. Each time that any
chain is slow, all receipts wait 20 ms, which is more than the target for the p99. And because of that timeout, waiting
does not protect every promise either.

Sending first does not protect against the loss of all sequencers' *machines* at once.
[The independent check](runs/check-of-stalls.md) met that case twice, in runs with 25 such losses each. In those runs 13
and 63 signed promises broke, and their penalties were paid. Waiting would probably have saved the 13. It would not have
saved most of the 63, because the socket to their chain had been stuck for 84 ms.

## What it took

- The leader now streams legs to every chain, and a chain prefers the leader as its leg source. So the leader's network
  link carries the legs, which a follower's link did before.
- A chain receives a message every millisecond, where it used to receive one every five. The chain lets messages
  accumulate for 5 ms, because checking signatures is cheapest for many at once.
- At first the sequencer answered a chain's request for legs (`PullLegs`) at once, which let a faulty chain fill the
  queue that receipts also use. Then we left the answer to the next tick, which let receipts overtake legs for 5 ms. Now
  the tick sends the answer, except that a small backlog of legs still goes out before the receipts.
