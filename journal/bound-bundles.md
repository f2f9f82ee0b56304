# Bound bundles, terms and quotes

**Decided:** a leg commits to its bundle and its terms in its access list, the book enforces that, and the record pays for a
split when its victim reports one. A quote is a query of the book. This holds.

## The problem

An independent review tried Keelhaul as a market maker. One leg was promised alone, and the bundle then got
`nonce_too_low` ([bug 34](bugs/034-one-leg-alone.md)). Cover could be bought only by overpaying gas, a cold wallet could
not be paid, and a busy pool's price could be learned only from a refusal. The bug's file said that no fix was possible
without a new kind of transaction. Its proof showed only that the leg itself must say something.

## Where a leg says it

| option | why not, or what it costs |
| --- | --- |
| A second signature, over the bundle | The holder leaves it out. |
| A suffix of the call data | It changes what a contract sees. |
| A new type of transaction | Neither geth nor wallets know it. |
| **An entry of the access list** | 4,300 gas and 57 bytes a leg, which is a fifth more gas for a plain transfer. |

Legs cannot commit to each other's hashes, since each hash would contain the other. They commit to the signing hashes with
zeros for the key, and to the senders. So the parties sign in any order, and a node gets a digest by clearing 32 bytes.

The salt is not bound, so that a broken promise can still be renewed with a new one. Nor is `maxBlocksAhead`, which is
relative; the clients spell it out in `blocks`. They therefore fix their options before they sign, and no longer after.

## Who checks

Only the book does. A check at the gateway too would be a second copy of the rule, and would refuse a repeat that G6 says
must get its promise. The hashes are computed where a frame is parsed, for all its bound requests together.

- **Requests that use none of this.** `BenchmarkReplay` ran 24 times on each side of the change, alternately, with 100,000
  requests, on a busy machine. The medians were 3.50 and 3.62 µs a request, the best 2.36 and 2.45, and the worst 4.31 and
  4.63. That cannot tell 3% from nothing. In a profile, the new functions have 1.1% of `Book.Apply`. Such a request gains no
  byte, hash or allocation.
- **Bound ones.** Reading a swap of two legs with 340 bytes of data each took 0.9 to 1.2 µs plain, and 2.7 to 3.2 µs bound
  (`BenchmarkReadSwaps`, three runs). None of that is in the book's serial pass.

## Making the operator pay

The record has only hashes, so no oracle can see a binding unasked. The victim supplies the leg and what it commits to. The
hard part is to tell a split from an honest promise that lost a leg, which has been paid already.

| option | outcome |
| --- | --- |
| Show that the other leg's nonce went to another transaction | That also follows an honest miss, so it would pay twice. |
| The operator must rebut a report in time | It needs a new service, and its outage would cost penalties. |
| The report names a statement or a receipt | An operator who splits would simply state nothing. |
| **The rules find the statement at the leg's position** | Chosen. |

Positions are promised in order. So the state keeps, for each chain, how far the statements had come in each of the last
390 blocks, and a report reads one block. Nothing is added for each promise.

Our first plan paid in full whenever no statement had the leg. But a chain posts only hashes, so it could fill a block with
bound legs of its own and drain the escrow, outside its budget. The record cannot tell that from an operator who omits the
statement. Such splits now cost at most 20 of the largest penalties in a look-back, a hundredth of the chain's default
budget. A dishonest operator could use that limit up itself. Positions that an override passes over earn nothing, because
honest statements are lost there. The simulation's users report their bound legs falsely, through all its faults.

## Quotes

A gateway could answer from the leader's heartbeats, but those would need every busy recipient, and the gateway a second
copy of the prices. Instead it sends unsigned drafts through the log, and the book runs its own `findBlock` on them. A quote
thus costs a round trip, and counts the caller's earlier requests. It adds no headroom: a wei less is refused, which the test
checks on a busy recipient, a backlog and an EVM chain. A caller who fears a rise chooses its own margin.

## What went wrong

The bench's first run of bound requests left out their terms. Half of its valid requests got `bundle_required`, and the audit
was clean, since a refusal breaks no guarantee. The audit now counts that refusal of a whole request as a violation.
