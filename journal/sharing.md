# Taking bytes and work off the leader

**Decided:** Under heavy load, gateways copy each frame to the followers, and the leader's appends omit the frames that a
follower holds. The followers deliver the legs, and check senders while the leader is late. The leader then sends under
200 bytes for a request, not 2,300. On separate machines that served 100,000 requests a second, and **missed 300,000**.

## The problem

On separate machines, release 2 ended at 77,000 a second, with no processor over half busy. We took the limit to be the
leader's outgoing bytes. It was **one pair of machines**: a pair carried 45 to 140 MB/s, and one machine to six carried 550.

## The options

- **Relay** ([patch](sharing-relay.patch), on `6e2f157c`). The leader sends entries to one follower, which passes them to
  the other. That one delivers the legs.
- **Stores** ([patch](sharing-stores.patch), on `e7a04bab`; `KEELHAUL_STORES` names their hosts for `init`). Three more
  processes get, check and fsync the frames, and deliver the legs. The log holds summaries. It has no recovery from faults.
- **Copies**, as [below](#the-design).

Each row is one run of 8 s at 40,000 a second, with steady.json's mix and the sharing forced on. One 32-core machine
without AVX-512 ran everything. Bytes and processor time are for one request. Every audit was clean.

| | leader: to followers, chains, gateways | in all | each follower | gateways | each sequencer's disk | µs: leader; all | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no sharing | 1,372; 707; 197 | 2,316 | 36; 41 | 827 | 931 | 79; 300 | 5.8 / 12.9 |
| relay | 803; 1; 133 | 974 | 838; 750 | 818 | 932 | 75; 315 | 6.0 / 12.6 |
| stores (0.7 cores stolen) | 355; 1; 202 | 621 | 38; 39 | 2,609 | 409 | 49; 371 | 7.1 / 16.8 |
| copies; the leader delivers | 15; 709; 133 | 896 | 43; 41 | 2,459 | 932 | 83; 334 | 5.8 / 13.3 |
| copies; followers deliver and check (1.6 stolen) | 15; 1; 133 | 186 | 447; 353 | 2,461 | 932 | 52; 336 | 7.3 / 15.8 |
| the same, with five sequencers | 27; 1; 133 | 185 | 145 to 312 | 4,084 | 921 | 47; 359 | 9.9 / 24.8 |

The totals include 24 to 40 bytes of statements, which followers now send alone. The three stores sent 746 bytes and wrote
2,547 together. In every row the chains sent 42 to 47 and wrote about 750, settlement sent 300 and wrote 3,150, and the
oracles wrote 290 to 350. With standbys, at 20,000 a second, the leader sent 181, and the followers 818 and 766.

At 70,000 a second, no sharing gave 10.9 / 72 ms, copies 11.8 / 28, and copies with followers that deliver and check
35 / 262 (3.7 cores stolen). The runs of the relay and the stores lost 12 cores to the host, and served 69% and 72%. Another
run without sharing at 40,000 gave 9.1 / 49, with 3 cores stolen.

On separate 8-core machines, with one run each, and links that varied between the rows:

| | most served a second |
| --- | --- |
| release 2 | 77,000 |
| relay | 104,000 |
| copies, on links that carried only 63,000 without sharing | 123,000 |
| copies, with followers that deliver, in a surge of 300,000 | 125,000 to 158,000 |

**The relay is cheapest in processor time, but leaves every request on one pair.** Striping it over both followers would
halve that only until one sequencer is dead, so we did not build that. The stores gain nothing over the copies before one
machine cannot take in the log, and need three more machines and a recovery of their own.

[Two earlier trials](bodies.md) of copies lost because a follower waited for its copy, and then fell back to whole entries
for 2 s. Now the leader omits only what a follower has said that it holds, so a late copy costs only its own bytes.

## The design

- **Copies.** Gateways copy each frame to the followers. A follower tells the leader the SHA-256 of each copy, and the
  leader's append omits just those frames. The follower puts them back before Raft sees the entry, so a majority still
  fsyncs whole entries. A frame whose copy is 10 ms late travels in its append. No follower waits for another.
- **Trees.** Gateways build the Merkle trees of their answers, and check them against the signed roots.
- **Legs.** The followers deliver them, and a chain acknowledges them to the leader, so a receipt waits for them as ever.
  If acknowledgements are overdue, the stream moves to another follower. It moves to the leader only if they stop there
  too, or lag by half of `lag_limit`.
- **Senders.** The followers take turns at checking senders while the leader's checks take over 15 ms.
  A follower only reports that an entry has passed. If that is overdue, the leader checks the entry itself.

Work is overdue after 12 ms and two round trips, and after up to 60 ms more if it has lately had to move. So a
follower that falls silent with such work holds up receipts for that long, once.

## What failed

- **A fixed threshold.** Slow links kept the log from ever reaching it. Full links now lower it.
- **A window of 50 ms of load.** Requests were in flight for longer, so it never grew. It is now 140 ms, and 4 to 32 MiB.
- **Followers that always check.** The checks wait for each follower in turn, and a commit only for the quicker.
- **A level at which the leader still delivers.** At 100,000 it gave 70 / 189 ms against 42 / 104, though another machine led.
- **Early permits that allow for the round trip.** `TestAnEarlyPermitDoesNotOutlastAStall` failed, so they stay at 3 ms.
- **Omitting only the trees of whole answers.** Under load most come in parts, and each part repeated the tree: 299 bytes.

## Faults

These are the longest gaps in ms, from one run each at 12,000 a second on 16 busy cores. Nothing broke.

| | a follower is paused | stalled | cut off from the chains | killed | the leader is paused | killed |
| --- | --- | --- | --- | --- | --- | --- |
| sharing | 21 | 23 | 28 | 39 | 165 | 42 |
| no sharing | 881 | 26 | 21 | 32 | 158 | 45 |

We did not explain the 881, or a gap of 1,221 at the same moment of an earlier run with sharing. One run of an early build,
on a heavily overloaded machine, left 313 requests unanswered and failed its audit. Its report was lost.

The simulation found that a pause of all sequencers, between a decision and the follower's sending its legs, breaks those
promises. That is [bug 18](bugs/018-paused-leader-signs-for-sealed-blocks.md), whose instant now lasts one hop longer.

## Still open

- With 200,000 offered on separate machines, 70% of the legs still came from the leader, which sent 813 bytes. Our guess
  is that `isNear` takes a follower's book lag for distance. At 100,000 the leader sent 284.
- In the surge, the leader's death left a gap of 337 ms.
- A restarted follower catches up over one pair, so it cannot while the log grows faster than that carries.
