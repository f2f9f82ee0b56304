# A receipt leaves at the commit

**Decided:** a receipt waits for no chain. A client that wants the old guarantee sends `waitFor: "delivered"`, and its gateway holds that one
receipt. Legs gather for 25 ms, only the leader streams them, and a chain writes each once. This holds.

## The problem

After the commit, every receipt waited for each of its frame's chains to fsync its legs. That was 2.75 of 8.7 ms, and 7 of the p99's 19.5. The
chains and anchors asked the shared disk for 5,600 fsyncs a second, which slowed the log's own by half. A chain 10 ms away slowed the
receipts of all others, since a frame was split only after 15 ms.

[One rule for sealing](one-rule-for-sealing.md) had made the wait needless. The legs are on a majority of disks, and their blocks wait for them until just
before the deadline. What the wait still bought was an outage of all sequencers for over 25 s. The last receipts then break, and are paid.

## What each change gains

All runs played steady.json at 40,000 a second, served every request, and had a clean audit.

**No wait for the chains, and legs gathered** (4bc39668 against its parent). They ran in turn for 10 s each, on an idle machine of 32 cores. Both still waited for an anchor after the commit.

| | p50, ms | p99, ms | the nodes' cores | the chains' cores | the chains' MB/s | withheld cores |
| --- | --- | --- | --- | --- | --- | --- |
| before | 11.1, 10.4, 9.3 | 31.2, 19.2, 17.7 | 14.5, 13.2, 13.5 | 2.8, 2.6, 2.7 | 62, 62, 63 | 0.8, 1.8, 0.4 |
| after | 7.0, 6.5, 6.9 | 16.5, 13.3, 20.6 | 12.4, 12.3, 12.2 | 1.6, 1.6, 1.7 | 54, 53, 54 | 2.2, 0.7, 3.0 |

The median fell by 3.5 ms, and the nodes took 1.2 cores less. The ranges of the p99 overlap. A chain 10 ms away no longer slows the others.

**Each leg written once** (one run of 488e798e against two of its parent, on a shared machine, whose latencies say nothing). The chains wrote 28 MB/s in place of 52, on the
same cores. By their constants, six chains now fsync their legs 60 times a second, in place of 240 after the first change.

**One goroutine signs and writes an answer** (058716de), in place of three. It was not timed by itself.

**Roofline.** From the decision to the socket, a frame of 26 requests needs one signature (41 µs), its hashes and tree (45 µs), and the encoding and write
(40 µs). A profile shows 155 µs for all of it. The stage takes 0.28 ms at the median, and the rest is the wake-up of one thread. Signing on the event loop
would save that, and was slower in an earlier trial (6.1 ms against 4.2). A delivery needs two hops, a verification and an fsync. At 2,000 requests a second on
four busy cores, waiting for it raised the median from 3.5 and 4.5 ms to 7.7 and 6.3.

## Where a receipt waits for its delivery

| option | verdict |
| --- | --- |
| In the leader, as before, with a flag in the request | The flag would enter the log, and work only after `finish-upgrade`. Answers would still need parts. |
| In the gateway, which asks for the watermark after the answer | No other message changes, but a distant gateway pays two round trips. |
| **In the gateway, with the chains named in the frame** | The answer is whole, and the leader keeps one entry for each gateway. |

An answer of release 5 lacks `MayBeUndelivered`, so a new gateway gives its receipts at once, rightly. A held request is sent again in each new session,
since the next leader may have another log, in which the same position holds another leg.

## How legs travel

- **They leave just before the leader's ping.** That needs no timer, and the ping measures the chain's delay and not the gathering. A follower's ping does
  announce legs that are still gathering. In 40 s at 2,000 a second, no chain pulled because of that.
- **The leader alone streams them.** Followers had done so above 95,000 requests a second, with watches on their progress. In batches, the legs cost the leader
  under 0.15 of its 1.9 cores when 100,000 were offered, and 2% of its event loop. So there was nothing to gain that a hop and a failover of its own would be worth, and
  an EVM chain needs its legs within a millisecond. This rests on a profile. We did not time the two against each other.
- **The chain fsyncs its log of blocks**, every 100 ms, and at once for an awaited leg. A pong says how far that has come, and does not wait for the disk.
- **Readers of the stream wait for every leg.** Our first version then sent each entry's legs at once, so a single reader brought back all the fsyncs. For readers, legs now
  gather for 5 ms. Their events came 5.9 ms after the receipt at the median, and 13.9 at p99, on those four cores.
- Clients can still ask for an fsync for each entry. With 5% of 40,000 requests waiting, the chains took 1.4 cores in place of 0.9.

## What had leaned on the old guarantee

| place | what it assumed | now |
| --- | --- | --- |
| `expectedNonce` without a leader | The chain's nonce counts every receipt. | The refusal names no nonce. |
| `pending` on an EVM chain | A lone node has every leg. | It waits for the leader's cursor. |
| That cursor | The next heartbeat will do. One in transit can be older than a receipt from another gateway. | The answer to a query has the end of the book. Look-ups wait for no heartbeat either. |
| Look-ups by hash | They show only what is released. That would hide a receipt for 300 ms, and count as a reader. | They show what the replica has decided. |
| An orderly stop | No receipt is ahead of its legs. | A leader waits for its last legs, unless their chain is failing. |
| A lone follower | It need not know of the last decision. Raft told it of the commit only with the next heartbeat. | The leader's announcement tells it. A new test found this. |
| A rebuild | The log of received legs has the open ones. | They come from the log of blocks, up to the first void position. If that log is lost too, the sequencers have them. |

The cut-off and the rule for sealing needed no change. A leg leaves at least 245 ms before its seal, and the block waits for it in any case. The numbers
and blocks that an override skips never depended on what the chains had.

## What an independent check found

- We guessed that a chain whose fsync hangs could be left to the limit on finality. It got promises for 17 s, and ten times as many legs broke
  ([bug 2741](bugs/2741-promises-on-a-chain-whose-fsync-hangs.md)).
- The gateway asked whether a request waits for its delivery, also for the placeholder of one that it had given up, and crashed
  ([bug 2740](bugs/2740-gateway-dies-of-a-late-promise.md)). No simulation had shown that.

## What it costs

- Bugs 379, 1523 and 1594 had hoped that a promise might bind only once its chain has the leg. They are limits now.
- A partition between the sequencers and a chain would break receipts that clients hold. So [the members relay the legs](relayed-legs.md).
- A sequencer of release 5 takes a new chain's pong for an fsync, which may be a moment early. That happens only if a chain is upgraded before the sequencers.
