# One rule for sealing

## The problem

A lone chain sealed by its clock, with four short waits as exceptions. A node with a twin had another rule, with nine terms. Bugs 4,
15, 17, 18, 19, 32, 225, 315, 1417 and 1418 all ended with a chain that sealed while a leg was still to come.
[permits.md](permits.md) had tried chains that wait, and dropped them because blocks came late. That cost is now accepted.

## The rule

`sealEvidence.lastSealable` is a pure function. A block that is due is sealed in three cases.

| case | why |
| --- | --- |
| The decided log shows it complete. | The usual one. The log closes a block at its cut-off, and an idle leader proposes an entry for that. |
| It has legs, and four settlement blocks, or an eighth of a longer grace period, are left until their deadline. | A longer wait would break receipts that clients hold. |
| It has been due for the grace period. | No promise for it can be kept, and payouts need blocks even if the sequencers never return. |

Waits count settlement blocks, so an outage of settlement uses none of them up. A node whose twin has more legs waits one block
longer. So does, by two, a node that has heard settlement for under a second, since its sockets may hold the missing legs.

## Receipts

Since release 6, only [a client that asks](receipt-at-the-commit.md) waits for this.

| option | verdict |
| --- | --- |
| Acknowledge legs after an fsync of the log of blocks. | Not built. Receipts would wait for verification and the event loop, and legs could no longer be verified in large batches. |
| **Fsync the legs as they come, in a log of their own.** | The goroutine that reads the socket does it before anything else. So every acknowledgement and Pong is durable, and a stalled disk looks like a lag. |

A receipt waits for both nodes of a chain, unless one is down or over `lag_limit` behind. It waits for a failing chain too, and
gives way to `outcome_unknown` after 4.5 s. It may leave without the legs once the block has sealed or the deadline has passed.

**The stream and the record do not wait for a failing chain.** Both are in order, so one dead chain would hold up all others for 30 s,
against G26. A look-up can therefore show a receipt whose leg has not arrived. It is honored if any sequencer reaches that chain in time.

## Costs

- Blocks, verdicts and payouts are late while the sequencers' log stands still, by up to the grace period.
- A receipt takes one more fsync, and without early permits one more round trip between sequencers. A chain writes each leg twice.
  In two alternating runs of each, at 2,000 requests a second on five cores of a busy host, p50 was 4.6 and 8.8 ms with release 4, and
  12.4 and 13.3 ms with this release. The permit grew by 1.2 ms, and the delivery by 2 ms. We did not measure at full load.
- When one node of two falls silent, its chain's receipts wait for 300 ms. A stall of a lone chain's disk closes the chain after 300 ms.
- An idle log gets one entry for each slot of each chain.
- After an outage of over 15 s, chains open only once their backlog is final ([bug 1740](bugs/1740-refusals-after-a-long-stall.md)).
- A lag of seconds no longer breaks a promise, so the demo halts a chain instead.

## What went wrong

- We first counted the wait for the log as trouble of the chain. After a stall of 2 s it then sold no large penalties.
  Health now counts only from when the log closed the block.
- We first remembered how far blocks were complete after a long stop. A gap renumbers those blocks, so only `Ping.Closed` may be kept.

On real processes, all sequencers were killed for 12 s and then for 50 s. All 14,451 receipts that clients got were honored. Of 408
promises that no client held, one broke.
