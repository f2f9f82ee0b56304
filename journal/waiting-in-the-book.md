# Requests wait in the book

One call is one request. If it cannot be admitted yet, it waits in the book, and no gateway asks again.

## The problem

A gateway asked again after a nonce gap, a missing credit or a broken promise, and other calls slipped in between. With
no fault at all, an independent review had 6 of 6 valid bundles refused behind a waiting transaction (bug 466), and 4 of
10 final payments could not be spent (bug 357). Each rule that the gateway got against this made some call wait wrongly
(bugs 398, 480, 481, 490 and 491), because only the book knows why a request fails, and when that ends.

## The options

| option | verdict |
| --- | --- |
| More rules in the gateway | Tried twice, and undone twice. |
| Wait in the leader's memory | Not built. The leader orders requests before the book decides them, so later ones are in the log by the time it learns that one must wait. |
| **Wait in the book** | Chosen. `admission/waiting.go` has the four rules. A checkpoint refers to the log for the requests. |

The outcome of a wait counts only in the session that sent the request last. Otherwise a client could be refused while
its gateway's copy was on its way to the log. `maxBlocksAhead` is fixed at the arrival, or a wait would turn "the next
block only" into a later one. The book's clock stands still without a leader, so the time of day bounds a wait too.

## What it costs

`BenchmarkReplay`, with 1.5 million requests of which none waits, on a machine whose load average was 55 to 110 on 32
cores. The book must know the credits that are promised to an account. It can sum them as legs are admitted, or only
when a request lacks funds or asks for the pending balance.

| | five alternating runs, µs a request | median | three runs side by side on one core, against before |
| --- | --- | --- | --- |
| before | 3.19, 3.85, 3.12, 2.81, 2.99 | 3.12 | |
| **sums on demand** | 3.65, 3.00, 3.21, 2.99, 3.26 | 3.21 | +3.7%, +1.4%, -7.4% |
| sums in every entry | 4.01, 3.94, 3.28, 2.90, 3.40 | 3.40 | +11.4%, +6.2%, +7.0% |

The chosen cost is within this noise. The last row is also what a steady stream of pending balances costs. To measure it,
call `chain.openCredits` for each chain in `Book.Decide`. A review of 8,192 waiting requests takes 0.14 ms, every 25 ms.

On real processes, while the leader was killed twice and paused once, 86 of 86 succeeded of each of these: bug 466's
batch, bug 357's spend, eight shuffled nonces over two gateways, and a request for an exact later block. All 1,073
promised transactions landed, and none of the 45 refused ones. 1,000 transactions and bundles in reverse order took 194 ms.

## Wrong guesses

- We expected that no outcome depends on when a credit becomes final. A random test found one that does. A *bundle* that
  waits for a gap on one chain holds up nobody, so a later request can take its nonce on another chain. To hold that nonce
  would bring back the cycles of bugs 481 and 491, so the case stays, and the test leaves it out.
- At first a sender always waited for the verdict on its missed leg. With settlement paused, that turned
  `sender_recovering` into `outcome_unknown`, and a fault test failed. It now waits only while settlement makes blocks.

- We overlooked who else sees a wait. A look-up called a waiting transaction unknown (bug 631), and one waiting request
  held up its whole pipeline (bug 632). The request for another chain now takes 27 ms in Go, where it expired after 6 s.

## Queries in doubt

A client hears of a missed leg up to a second before the book closes it (bug 630). A gateway could hold every pending read
until the book has the chain's latest block, but that would slow all wallets for a rare event. The book could leave the leg
out, but an unacknowledged leg may still land. So it refuses just the accounts that a recovering sender's legs touch. In 12
rounds of reads and resends right after a verdict, 9 of them `broken`, every answer was exact or a refusal that passes.

## Expiry

`expired` must be final although leaders' clocks differ. A book that kept the highest time of any entry would let one
fast clock expire every later request. So it keeps only the highest expiry that it has refused, and confines an entry's
time to the seals around the chains' own clocks. An entry whose request expires during a slow commit is placed anew.

## Rules start at an entry

Each entry names its rules, and the book follows the highest so far (`admission/rules.go`). A separate kind of entry for
the change would do no more. Most of version 6 needs no gate, since it acts only on flags that old requests lack. But the
hash that the book now keeps of a broken promise does: replicas replay old entries from different checkpoints, and would
otherwise differ in which hashes they have. `testdata/rules5.rlp.gz` is a random history that commit 818bb0a played.
