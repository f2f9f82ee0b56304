# An independent check of named blocks, cancellations, look-ups and late claims

Real processes ran on three cores of a crowded machine. Users of the Go client, the SDK and plain JSON-RPC wrote down every
answer, about 110,000 in all. A judge then compared each with the chains. Only the second upgrade and the last run had the fixes
of bugs 2420 and 2421, and no run under load had that of 2424.

## What the manual promises

| promise | how it was judged | result |
| --- | --- | --- |
| `expired`, `limitsPassed` and the clients' other final refusals rule out every copy. | No such transaction is on a chain, and no expired one had a receipt. | held |
| A request lands only within its blocks. | The block of each transaction that landed. | held |
| An unknown outcome ends. | Eight calls settle it. | held, except that a successor needs a new client |
| At most one of an original and its replacement lands, and the result says which. | Each fate of 3,916 calls of `cancel` and `replace`, of which the replacement won 1,184. | held, but for bugs 2421 and 2424 |
| A cancellation breaks no promise. | No original that had a receipt was replaced with success. | held |
| No look-up calls a leg dead that lands, or a promise unknown. | 62,000 look-ups of stages and fates, of which 34 found a broken promise. | held |
| `expectedNonce` is right, or absent. | Each `nonce_too_low` of plain JSON-RPC. | held |
| A late claim pays a broken promise once, and a kept one never. | The beneficiary's balance, with each receipt claimed at three nodes at once. | held; see bug 2423 |
| Programs of release 5 keep working. | Its SDK, its two Go examples and its `send`. | held, but for bug 2420 |

## The runs

| faults | answers |
| --- | --- |
| None. The second run had standbys, and slots of 200 ms, 2 s and 12 s, as did the next three rows. | 3,807 and 2,147 |
| Thirteen kills, pauses and cuts of the leader, all sequencers, gateways, chains and settlement, and a wiped chain. | 23,223 |
| Clocks: a gateway 3 s fast and 5 s slow, the leader 3 s slow and 20 s fast, and a chain 1.5 s fast. | 12,161 |
| All sequencers wiped and overridden, while a gateway was paused for a minute. | 9,386 |
| New clients on release 5, and then two upgrades node by node, with `finish-upgrade`. | 895, 18,653 and 13,671 |
| One chain away for 42 s, and another wiped and cut off, which broke 55 promises. | 21,886 |
| All nodes killed, and a successor. | 2,749 |

A last run, of 36,148 further answers, had chains that pruned their blocks within seconds. The judge cannot read those, so only its
errors were read. They showed bug 2424. There, 439 look-ups of a stage also ended in `unavailable` after a `pruned`, which was not traced.

Release 5's SDK got 1,591 more answers, in the second upgrade and while promises broke. Eight Go clients were idle for 15 to 90 s
during that upgrade, and each then got a receipt at once.

After their windows, 155 hidden receipts that were broken were paid once each, 55 of them while the members were killed in
turn. 320 honored receipts, 210 hidden ones that were kept, and 36 receipts of holders who had been paid gained nothing. Those of
the upgraded network gained nothing in its successor either.

## Finds

- [2420](../bugs/2420-refused-bundle-cannot-be-repeated.md), fixed: a refused bundle could not be repeated.
- [2421](../bugs/2421-landed-cancellation-called-the-original.md), fixed: a cancelled payment was reported as made.
- [2422](../bugs/2422-slow-leader-refuses-short-expiries.md), open: a slow leader refuses short relative expiries.
- [2423](../bugs/2423-late-claim-blames-pruning.md), fixed: a refusal of a late claim named the wrong cause.
- [2424](../bugs/2424-cancel-of-a-pruned-transaction-stays-open.md), fixed: a pruned payment was said to be still open.

These are as the manual says, and may still surprise:

- A new process sent saved bundles without their blocks. One that had a promise never read as unpaid: it got its receipt after 2 s,
  and `already_included` or `unavailable` after 150 s. One that was still waiting got `bundle_required`, and was then promised.
  Since release 7 it gets `unavailable` (`TestASavedBundleThatWaitsIsNotRefusedForItsLostTerms`).
- `maxBlocksAhead` of 1 or 2 sometimes gets `expired` on a calm network: 5 requests in 15 s, each with a leg on the chain of 200 ms.
- A successor ends all late claims. 39 hidden, broken receipts that its predecessor would have paid got `claim_expired`.

## Not covered

Splits, pauses having one writer, `finalBlock`, `lost`, late claims from pruned nodes and archives, EVM chains, WebSockets, wallets' calls, a
client's own wrong clock, a long pipeline of one key, and full load. The judge did not compare a receipt's time with its expiry.

## The walk through the architecture page

Before reading any other code or journal, the checker looked up each row of "The same path in the code", and read `path.go`. Every file
and function was where the page says. Two things were unclear, and are mended. The gateway's comment numbers its steps 1 to 9, which
are not the page's 1 to 7. And nothing said who calls `Checker.Receive`, which is in `copies.go`.
