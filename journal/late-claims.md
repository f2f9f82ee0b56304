# Late claims

**Decided:** the state keeps the peaks of a Merkle tree over the record. A claim or a split beyond its window carries excerpts of
its old blocks, which a member adds. Only a broken promise is opened, and the paid list keeps it from being opened twice. This holds.

## The problem

The rules look back 390 blocks, so a hidden receipt or a split lapsed in minutes ([bug 1557](bugs/1557-splits-and-hidden-receipts-lapse.md)).
A later verdict needs two facts: what was at the legs' positions, and that the promise was not paid. The cashbook's paid list gives
the second. The first must not depend on what an oracle happens to retain.

## Showing an old block

| option | why not, or what it costs |
| --- | --- |
| A longer look-back | Every oracle would keep 4 TB for a week at full load. |
| A member's word | Oracles would no longer check each action, and one member could pay for any kept promise. |
| The block itself, by its `txRoot` | That is a flat hash: up to 3 MB for each leg. |
| One root for each block in the state | 19 MB a week in every checkpoint, without end. |
| **Peaks of a tree over all blocks** | About 20 hashes, and those merged in the last look-back. An excerpt has 1.5 kB. |

A leaf has 16 positions or statements. With one each, a busy block would take 93,000 hashes and as many inner nodes. With 16 it takes
5,800, and the claim of three legs is still a short action. `BenchmarkApplyBlock` went from 61, 63 and 63 ms to 79, 80 and 82 ms for
a second of full load, in alternate runs on one shared core. No header, block or digest has changed.

A path has siblings on both sides, and those on the left may be pruned. So each block's verdicts keep the peaks before it, and its
own root. Those of the block itself give every left sibling, and those of later blocks every right one.

Merged peaks count for a look-back. Without that, half of all excerpts of recent blocks would be stale on their way into a block.

## A kept promise gets no verdict

Our first plan judged every late claim. But receipts are public, and the rules cannot see whether an old promise was stated. Anyone
could then have had any honored promise honored again, and listed twice in events and statements. Asking for an excerpt of the
statement with that number would let an operator make a receipt unclaimable, by giving it a number that is long pruned. So a late
claim of a kept promise has no effect, and its refusal says that nothing is owed.

The paid list begins with release 6, and so does the tree. A promise with a later deadline can have been judged before only if all its
blocks were final by then, and such blocks have no excerpts. So no separate check is needed.

## Retired keys

If a retired key's receipts never lapsed, nothing would end a theft. They lapse at the block where they did before: 900 blocks after the
retirement. The windows of an override stay, since they need no archive, and bind retired keys too.

## Splits

A leaf of statements says how far each of its chains had been stated before it. Exactly one leaf thus passes each position, and it
proves the statement or its absence. We had first planned a third kind of leaf for the gaps.

The limit on splits without a statement was a rate. With late reports, a chain could have staged thousands unnoticed, left with its
surety, and collected 20 ether in each look-back for ever. So the late ones also have that limit for all time.

**Across an override** the earlier attempt paid users who withheld a kept promise's receipt. Showing that the other leg's hash is in no
block does not help, even with a proof of absence: its sender can sign it twice. But a spent nonce can be shown, and it proves that the
lost promise was broken. The payment and the receipt's claim enter the leg in the paid list, so together they come to the larger of
the two. An independent check found two holes, and both reports are now refused. One was a claim that was paid and forgotten
before release 6 ([bug 2461](bugs/2461-split-paid-after-a-forgotten-claim.md)). The other was a team that stages such splits at the
operator's cost ([bug 2462](bugs/2462-staged-splits-after-an-override.md)).
