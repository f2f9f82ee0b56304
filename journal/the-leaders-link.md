# The leader's link

**Decided:** the leader still sends everything itself, 2,300 bytes a request, so **the goal of 1,200 is missed.** Followers that forward its legs, as its *couriers*, take that to 1,750.
They were in use for an hour and a half, and are now [a patch](couriers.patch), because [they break more promises in an outage](#why-the-couriers-were-undone). A follower that also passes the
entries on reaches 1,080, and is [a patch](entries-passed-on.patch) on `43adeba6`, because it made receipts slower in every run.

## The problem

For a request of 590 bytes, the leader sent 690 to each follower, 710 to the chains and 200 to the gateway ([bug 3240](bugs/3240-the-leaders-link-sets-a-lower-ceiling.md)).
On links of 112 MB/s it served 50,000 a second, with its loop a fifth busy. The two copies of the entry alone are over 1,200, so no trimming of fields reaches the goal.

## The options

| option | the leader's bytes | verdict |
| --- | --- | --- |
| Followers stream legs by themselves, and chains choose one | 1,705 by count | Not built. Its legs would leave up to 25 ms after the leader's Ping, and the hints would need a cache at each follower. |
| **The leader sends a follower each message without its transactions** | 1,749 | Built, and undone. |
| The quickest follower also passes entries on | 1,112 | Lost; see below. |
| Gateways send frames to all three | about 210 | Not built again. [It cost](one-path.md) 15% at p50 and 11% at p99. |
| No hints, or hints without R's y | 125 or 42 fewer | Not built. Chains would [take three times as long](hints.md), or a square root for each leg. |
| Followers derive hashes | 83 fewer | Not built. The log would then differ from what is sent, and a follower would hash 590 bytes before its fsync. |
| Gateways build the trees of their answers | 64 fewer, in [an earlier trial](sharing.md) | Not built. It moves work onto the receipt's path. |

The measured bytes are from runs of 12 s at 40,000 a second on one machine.

## What each costs at 40,000 a second

One network on a 32-core machine changed its way every 2 s, for 48 s of steady.json. Each cell has the medians of the p50 and the p99 of 12 seconds, in ms.
Only the last two runs count for latency. Every audit was clean.

| cores withheld | all from the leader | couriers | couriers, and entries passed on | the same, written from the follower's loop |
| --- | --- | --- | --- | --- |
| 9.6 | 10.88 / 24.9 | 11.44 / 28.3 | 13.07 / 34.4 | 10.77 / 28.4 |
| 5.3 | 5.03 / 10.43 | 5.35 / 11.04 | 5.59 / 11.86 | 5.93 / 12.37 |
| 4.3 | 4.15 / 8.86 | 4.44 / 9.15 | 4.74 / 10.18 | 4.89 / 10.43 |
| 4.2 | 4.19 / 9.38 | 4.36 / 9.04 | 4.48 / 9.76 | 4.58 / 9.49 |
| 0.9 | 3.75 / 8.24 | 3.79 / 7.84 | 4.01 / 8.64 | 3.98 / 8.56 |
| 0.03 | 3.65 / 7.35 | 3.65 / 7.59 | 3.90 / 7.87 | 3.86 / 7.71 |

Couriers are level in the runs that count. On the busier hosts their p50 is 4 to 7% higher, which we did not explain. That was before couriers answered their errands.

## Couriers

The stream stays the leader's. An errand has the message's header and hints, and says how far the leader has decided. The courier adds the transactions from its own book,
and answers. The chain takes the legs for the leader's own, so it acknowledges them to the leader, and tells the leader of a gap. Nodes of release 6 do not offer this, and get none of it.

The leader sends legs itself for an EVM chain, for a second after a client has awaited a delivery, and if the followers are over 20 ms away. It takes a stream back:

- at once if the courier's connection closes;
- if an errand is unanswered for 40 ms, plus twice the time for which the leader's messages now queue, and at most for 150;
- if a chain that has been prompt for a second owes a Pong for as long, or any chain does for 150 ms.

The 40 ms are half of `silence_limit`, so that on calm links a courier's failure does not even stop the sale of large penalties.

**It costs** a hop for each leg, also for readers of `sequenced`. A courier that fails holds legs for up to 40 ms, or 150 on full links. If all sequencers are lost just then,
and stay away for 25 s, the receipts of those milliseconds break and are paid too (G22). On full links, large penalties may be off sale for that moment.

On separate machines with links of 87 MB/s, a flood was served at 52,000 a second, with 1,500 bytes a request. The first couriers gave 42,000 to 45,000 there. At 100,000 a second
with no cap, and a chain that was stopped for 40% of the time, all were served, with 1,824 bytes each. Each figure is from one run.

### Why the couriers were undone

G22 says that an outage of over 25 s breaks only the receipts of about the last 25 ms. An independent check paused one follower, and killed all sequencers 50 ms later. In six runs of eight,
73 to 84 ms of a chain's legs were lost, against at most 36 with release 6 ([bug 4506](bugs/4506-a-silent-courier-breaks-more-promises.md)). All were paid. We had known of that cost, and first
wrote it into the guarantee. But that trades a promise for a quarter of the bytes, which meets no goal, and shows only where the leader's link is full. Without a cap, both builds served 100,000 a second.

A patience short enough for G22 is what made bug 4550. What may work is to give each errand to two followers, so that one silent one delays nothing. By count the leader would then send
about 1,900 bytes, and each chain would receive its legs twice. We have not built that.

## Entries passed on

The leader makes the slower follower's message as ever, and puts it inside the quicker one's, without the entries. It withholds its own copy until that is acknowledged. If a commit is overdue,
and once a second, it sends to both, and the race chooses who passes on. The patch passes both simulations, and its own tests of nine faults.

It loses because **a commit no longer takes the quicker of two followers**, entry by entry. That is 0.25 ms at the median on one machine. A follower that stops also holds receipts up for 4 to 30 ms, against G58.
These runs had 100,000 a second on [separate machines](runs/machines-of-release-7.md), one run each, in turn:

| build | bytes | p50 / p99, ms | replication | served |
| --- | --- | --- | --- | --- |
| all from the leader | 2,296; 2,291; 2,300 | 36 / 145; 24 / 108; 19 / 125 | 11 / 34; 7 / 17; 4 / 15 | all |
| the first couriers | 2,041 | 36 / 108 | 9 / 33 | all |
| both, the first version | 1,976 | 97 / 870 | 17 / 216 | 93.5% |
| both, with more patience | 1,220; 1,324 | 36 / 291; 45 / 359 | 10 / 47; 13 / 78 | all |
| both, choosing by each follower's record | 1,340; 1,081 | 27 / 128; 25 / 98 | 8 / 53; 7 / 22 | 99.6%; all |

On links of 112 MB/s its first version served 67,000 a second, against 50,000. We did not measure the last version there. **If the leader's link is the limit, the patch is the cure**, and its price is those 7%.

## Wrong guesses

- **That a late Pong shows a failed courier.** It also shows a slow chain, and the leader's own queue. So the first couriers gave up 12 to 20 times a second, just when the link was full, and sent a starved
  chain its legs again ([bug 4550](bugs/4550-couriers-are-blamed-for-a-slow-chain.md)). One machine never showed it.
- **That one race finds the quicker follower.** It favors the one whose link has been idle, so a starved machine won every other second, and those were the slow seconds.
- **That writing from the follower's loop would win the hop back.** It gained nothing that we could measure.

One run of the patch's first version, on a shared machine, had a gap of 260 ms while a follower was cut from the chains. Its logs were lost. Four such cuts in a calm run had no gap over 6 ms.

## What stands in the way

Each way to send an entry once makes a commit wait for one particular peer. Only copies from the gateways avoid that, and they cost more processor time than the hop.
A follower that catches up also [takes the link from the clients](bugs/4553-a-catch-up-fills-the-leaders-link.md).
