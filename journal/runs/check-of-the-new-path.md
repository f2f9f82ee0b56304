# An independent check of the receipt's new path

The same check wrote none of [receipts at the commit](../receipt-at-the-commit.md), [early permits](../early-permits.md),
[relayed legs](../relayed-legs.md), [the one path](../one-path.md), [the choice of leader](../quickest-leads.md) or the gateways' reuse of
memory. The runs are of `b38655e2`, and those marked * of `4030ed34`, which has the fixes. The 32-core machine was shared, at a load of
100 to 240. So **no run says anything of speed**, and every schedule missed some limit on time.

No run gave a wrong answer, lost a promise, or left a broken one unpaid. Reading the code led to three bugs, each then shown on real processes
and fixed. The same check wrote the fixes, so nobody else has checked those.

| bug | what happened |
| --- | --- |
| [2740](../bugs/2740-gateway-dies-of-a-late-promise.md) | A gateway crashed when a waiting request was admitted after the gateway had given it up. |
| [2741](../bugs/2741-promises-on-a-chain-whose-fsync-hangs.md) | A chain whose fsync hung got promises for 17 s. 1,772 legs missed, and 543 with the fix. |
| [2742](../bugs/2742-awaited-legs-are-paced.md) | On a slow device, a chain held delivered receipts back for 3 s. |

## The promises, and their judges

The *checker* and the *audit* are those of [the earlier check](check-of-changes.md). *Wallets* were a program for this check alone, which is
not kept. Each sent at one gateway, and at once asked the other three of these: its pending nonce, the recipient's pending balance, the status, the
receipt, a repeat, a resend, and a cancellation at a higher fee. A third also asked for the transaction by its hash.

| the brief or the manual promises | judge | result |
| --- | --- | --- |
| A receipt is honored or paid, and one missed leg breaks a bundle (G1, G2). | checker, audit | held |
| Promise order, and no position twice (G3, G4, G8). | checker, audit | held |
| Nothing is signed before it is durable (G5). | audit, with power cuts | held |
| A failover takes 3 s, and one loss 500 ms (G17, G18). | checker, audit | held once, and missed once |
| Replays and oracles agree (G34, G35, G36). | checker, replay | held |
| Receipts verify, repeats agree, nothing is overcommitted, and a refusal leaves no trace (G6, G7, G9, G10, G48). | checker | held |
| A wallet sees its own write at any gateway (G11, G54). | checker, wallets | held |
| A stall breaks nothing (G19). | audit | held, but for bug 2740 |
| An outage under 25 s breaks nothing, and no outage breaks a delivered receipt (G22). | audit, wallets | held |
| Service is back within 3 s, and a sequencer is trusted within 6 s (G22, G23). | checker | missed |
| A failing chain harms no other, its trouble shows in 300 ms, and a cut breaks nothing (G26, G28). | checker, audit | bug 2741 |
| Two releases work together (G30). | audit, wallets | held |
| The stream has no holes, and its legs are on their chains (G53). | wallets | held |
| A slow leader makes way (G58). | audit | held at 1,000 a second |
| 40,000 a second at a p99 of 15 ms (G41). | audit | missed |

## At full load

| schedule | promises | broken | limits that it missed |
| --- | --- | --- | --- |
| `single` | 4,871,240 | 0 | A p99 of 32 ms before the faults. A sequencer was trusted after 8.9 s, of which its checkpoint took 7 to arrive. The longest gap was 173 ms. |
| `combined` | 5,718,109 | 0 | A p99 of 260 ms. |
| `outages` | 4,475,805 | 0 | A p99 of 32 ms. Service was back after 5.0 s, of which a book took 2.2 to 2.8 to load. |
| `single`* | 1,810,481 | 0 | **G17, G18, G23 and G41.** See below. |
| Slow leaders, a stall, a power cut with an outage of 20 s, and a cut of 36 s | 1,593,317 | 0 | A gateway died of bug 2740. Only a quarter of the load was served. |
| 30,000 a second, all waiting for the delivery, and a chain's fsyncs of 800 ms | 456,563 | 0 | **G17.** The load generator fell 10 s behind. |

In the second `single`, the nodes and the load generator together got 6 cores. The generator fell 22 s behind, so it counted 3 million requests as
unanswered, and a gap of 58 s. The checker's own clients saw no gap over 578 ms. We did not play it again, so **the fixes have yet to pass a
schedule on a quiet machine**. `restarts` and `changes` were not played.

## At 20 to 2,500 requests a second

| faults | result |
| --- | --- |
| All wait for the delivery. The chains' fsyncs take 60 ms. Sequencers and chains lose power, and the sequencers stay off for 45 s. | None of 5,338 receipts broke. 77 promises that nobody had got did. |
| The same without waiting, for 42 s, beside a reader of the stream. | 24 promises broke, and were paid. None was among the stream's 3,624 items, or the 631 delivered receipts. |
| With standbys, one node of each chain is away while the other takes the legs. That one then loses power with the sequencers, for 46 s. | None of 3,590 delivered receipts broke. |
| Sequencers and chains lose power, and the sequencers are back after 23 s. Later they are cut from all chains. | Nothing broke. |
| A cut of 44 s, in which one chain is wiped, one loses power, a member is paused and the leader dies. | Nothing broke. |
| Five stalls of 30 to 40 s, with the leader killed 30 to 100 ms into each: of all disks, of two, of the followers', 20 ms apart*, and of the fsyncs alone. A pause of all for 20 s. | Nothing broke, and receipts resumed within 0.9 s. The audit faulted the gap of the hung fsyncs, since it does not count that fault as an outage. |
| Nine slow leaders in a row. Then all disks are slow, all sequencers starve, and all links lose 2%. | Nine hand-overs and no other. Nothing was refused, and the longest gap was 105 ms. |
| A gateway, sequencers and a chain of this release among those of `3f7daad9`, with stalls and failovers. Once the old leader shared its work. | Two clean audits. |
| Under the race detector, once with the fixes: batches of mixed sizes, notifications, late readers and 581 hang-ups. | No race. Each of 10,506 receipts was its own request's. |

Two of the wallets' reads seemed wrong, both in the last instant of one run. The program had checked a transaction that it had not sent.

## Seen, and left

- A gateway looks at every held receipt for each message of delivery: 166 µs for 10,000. If all of the full load waits while a chain is slow, that
  may fill its event loop. The run that was to show it was starved.
- On a starved host the lead moves for stalls of 4 to 20 ms: twice in `combined`, and twice in the second `single`.
- A forging or withholding relay was only read, and tried as a paused member. We found no way to forge. EVM chains were not tried.
