# A list of chains that changes

**Decided:** the list of chains is versioned state of the record. A node holds it as a snapshot that never changes, and a
chain keeps its index for ever. A chain leaves once the record provably has all its promises, and they are judged.

## The problem

An independent review tried the network as a rollup team would, and could do none of that team's jobs. A seventh chain,
another slot or gas limit, or leaving each needed a new network, because the list was a part of the genesis, whose hash
salts every receipt. About 110 files read that list, or its one slot. Nobody outside could fetch the genesis, or a chain's
transactions in bulk.

The alternatives below were weighed on paper, except where it says that one was built. None is on the hot path.

## How a node sees the list

| option | verdict |
| --- | --- |
| One list in each process, behind a lock or an atomic pointer | The fewest edits, but the book would decide by whatever its process had heard, and replicas would differ. |
| A new type for the list, passed beside the genesis | Sound, but changes the signatures in all 110 files. |
| A `Genesis` is a snapshot, and `With` makes the next one under the same hash | **Chosen.** Readers stay as they are. The book, the rules and settlement's machine each hold their own. |

The price is that code which keeps the founding snapshot still compiles. That caused three faults. A sequencer panicked
at the first request for an added chain, it would have dropped such frames as false, and `keelhaul_getSettlementBlock`
showed wrong hashes for that chain. The last failed all 17 of the first 40 random seeds that added a chain.

## How the list travels

We first built a push at each change, with a poll every 500 ms for losses. It could not tell a node that a status was
ahead of its list. Now statuses and heartbeats carry the version, and a node that is behind asks their sender. That
deleted the timer and the push. No node reads the list from the configuration directory, because an edited file would
reach the book.

## A change of the gas limit

A block's hash covers its gas limit. If that came from the list, a chain that heard of a change late would hash its own
blocks otherwise than settlement, and never become final again. So the header holds the limit and the fee recipient.

Our first header took the values that were current at the seal. Then two nodes of one chain could seal different blocks,
so a change now names its first block, 3 s ahead. Only the book enforces a limit. A chain accepts up to the highest that
it has had, which each message of legs repeats, so no order in which the two learn of a change voids a promised leg.

## Leaving

| option | time for a healthy chain | verdict |
| --- | --- | --- |
| Name a last block beyond any that can be open | 39 s by calculation, and 90 s if the chain is down | Simple, and slow. |
| Two operator transactions, between which the command asks the leader | seconds | The record would rest on the operator's timing. |
| Settlement states when it has every earlier promise, as it already finds out for withdrawals | one settlement block, in a run with no promise open | **Chosen.** It needs no clock and no new message. |

A chain that was killed with a promise open left after 32 s, when that promise broke and was paid.

## Following from outside

A gateway passes the record and a chain's final blocks on. The outsider's oracle is the ordinary one, with the gateway as
its only member. A chain's checkpoint shows what unsealed legs did. Making one without them would double the node's
memory for any caller, so the node waits until those blocks have sealed, and sends the file as it is.

## Under load

In each run a chain was added, another changed, the first removed and the leader killed, while an outsider's oracle and
follower kept within a block of the network. All shared 16 cores of a busy host, so the runs say nothing of latency.

| requests a second | `add-chain` | `remove-chain` | refused | broken | most cores stolen |
| --- | --- | --- | --- | --- | --- |
| 15,000 | 4.0 s | 2.0 s | 0 of 375,318 | 0 | 6.7 |
| 40,000 | 3.4 s | 3.6 s | 25%, for overload and the gaps in nonces that it left | 0 | 6.1 |

The host could not carry the second run: without the changes and the outsider, and with 1.2 cores stolen, it refused 4.5%
too. What the changes cost at that rate on a quiet machine was not measured.

## What else the seeds found

- For about 10 ms after `add-chain` returned, gateways still said `unknown_chain`. The commands now wait for them, and a
  gateway that hears no leader says `unavailable`.
- When all disks went back to before a chain's addition, the successor lost that chain. So `add-chain` leaves a copy of
  the list in the operator's directory, which only `recover` reads.
- A wallet's call was refused although it had won a promise ([760](bugs/760-refused-after-winning-a-promise.md)).

Clients of release 1 take a changed list for another network ([761](bugs/761-old-clients-reject-changed-chains.md)).
