# The cashbook

**Decided:** no disk holds a payout without the ledger that made it. A recovery takes the newest signed copy of that ledger, and
never guesses. Where no disk can tell, the operator pays. This holds. [docs/money.md](../docs/money.md#the-cashbook) has the result.

## The problem

A successor joined an old ledger with newer chains, and `Reconcile` guessed why the ether had moved. It had advances, prepaid advances,
set-offs, refunds out of lost balances and presumed payments, and still needed `--misplace-ether`. Twelve bugs stayed open, and several
fixes had caused the next bug. Bugs 2142 and 2150 leave the same disks and need opposite results, as do 2143 and 2151. So no better
guess exists, and the disks must hold more.

An independent review proposed four rules, and tried them on a model:

1. A block that changes the money part of the state yields a page of rows, which members sign.
2. A chain stores the pages before it seals a payout.
3. For each chain and address, a counter sums what was credited there.
4. A removal is one step.

We built 1, 2 and 4 as proposed, with a list of the paid promises, and replaced 3.

## A log in place of the counters

When a chain goes back, its undone payouts must be credited again.

| option | what a recovery needs | growth |
| --- | --- | --- |
| Counters, as proposed | The newest cashbook, and for each chain an older one from its checkpoint's time. Every store, copy and backup must keep that pair together. | About 30 bytes for each new recipient |
| Counters in the chain's own checkpoint | The newest cashbook. The checkpoint's format changes, and chain and record must agree on where counting starts. | The same |
| **A log of each chain's payouts** | The newest cashbook, and nothing else | About 55 bytes for each payout |

The options were weighed by reasoning. The log lets stores drop every page before a snapshot, needs no pages in backups, and survives
damage to all older pages. It also repeats each payout as it was, with its nonce and tag, where counters would merge them.

Its worst case is that of the counters: payouts are free, and one of 1 wei can name a new recipient each time. At 192 a second that
would be 900 MB a day. So once a chain has 2^20 payouts, a part of a balance must be 0.001 ether. Whole balances stay free, since each
needs a new credit. A log of fixed length was rejected, because it would take a user's ether after a flood. In honest use the log grows
no faster than the paid list.

## Rows

Rows overwrite each other, so reading them needs no rules. The small parts share one row, which is encoded before and after each block
and compared. So a new field there cannot be forgotten. Lists only grow, 32 items to a row, apart from the debts, which are written anew
after a repayment. Balances and accounts follow from the block's movements. A block that moves no ether yields no page.

Nobody folds pages outside the rules, since the result could not be checked against the signed hash. The rules yield a snapshot when a
block asks for one, and the next block waits for it. For a million balances it has 30 MB. `BenchmarkSnapshot` took, on a busy machine:

| | time |
| --- | --- |
| A look-up and three allocations for each row | 2.3 s |
| Rows appended in place | 1.4 s |
| Also sorted by the addresses' first eight bytes | 1.0 s |
| [Kept sorted, and hashed with SHA-256](cost-behind-the-receipt.md#the-ledgers-balances) | 0.13 s |

## Other choices

- **A successor always begins under release 6.** No earlier program can read its inheritance.
- **A spent deposit that is undone** falls on the operator. What the collateral lacks is a debt to the deposit vault, whose balance in
  the ledger nobody can spend. The ledger's code for debts needed no change, and the sum of all ether has no exception any more.
- **Ether in a vault from no known deposit** is stray, and waits for a refund. Release 5 gave it to the escrow.
- **Staged balances keep their order rule.** A draft let a rerun of `remove-chain` start the list anew. With two runs at once, one
  could then have committed the other's first part alone. Reading that code found bug 2200.
- **Payments from before the upgrade** are not on the paid list, apart from those that the state still had. Judging the look-back again
  at the upgrade would take millions of promises in one block. The operator bears the doubt, so `DoubtfulUntil` is no longer set.
- **A damaged record's evidence** comes from the chains' own blocks. Without that, dropping the doubt paid the kept promises of each
  damaged block, which an older test showed at once.

## The judge

`TestEveryWeiKeepsItsOwnerThroughRandomRecoveries` plays three networks in a row by the real rules, with real blocks and signed pages.
One chain has a standby, one an EVM's blocks and stray ether, and one a surety. Each disk is lost or goes back to a time of its own.
Some are pruned, damaged or a predecessor's, some withhold their pages, and a team invents payouts. The real `Inspect` and `Plan` read
them. The judge reckons each owner's ether from the events, and compares it after every block and every recovery. It runs no `Apply`,
no geth and no upgrade, and gas is free. Other tests cover those.

With `-histories 3400`, none of 10,200 recoveries failed. In 6,423 the cashbook was later than the record, 5,258 chains went back, and 536
removals were lost. The operator paid for another's spent deposit 294 times, and for 200 kept promises that no disk could prove.

It fails when a part of the design is taken out. These runs had only long windows for old receipts:

| taken out | of 100 histories fail |
| --- | --- |
| Rule 2: chains keep no pages, and lose their later blocks | 82 |
| A chain ends before a payout that no cashbook has | 20 |
| The paid list | 93 |
| Rule 4: balances move as they are stated | 5, once the judge counts a moved balance only in the ledger |
| A recovery gives staged balances back | 4 |
| A credited payout's row in the page | 68 |
| A deposit's block, which tells it from another transaction with its nonce | 0, so it has a test of its own |

## What the judge found

- The first draft took any block up to the last final number, and checked payouts only against the queue. A team's fork with an invented
  payout then passed, in 2 of 30 histories. Each listed payout is now compared with the log too.
- Bug 2201: a second successor left undone promises of the first network unpaid.
- Bug 2202: open legs behind a damaged block spent ether that they no longer had. That took 1 history in over 1,000.
- A chain that had left only in the cashbook gave no evidence, although its disk was there. So the operator paid for kept promises.

An independent tester on real processes found bug 2400: a routine renewal of the certificates voided all earlier pages. The judge never
changes a certificate. Counting every revoked certificate would let a thief sign the ledger, so the plan stops and asks.

The tester also found bugs 2401 and 2402, both in the new code, after 10,200 recoveries had passed. The judge's successors had never
outlived their windows, which a third of them now can. And it counts ether, but does not ask whether a chain still gets promises.

## What was deleted

`Reconcile`, the making of advances, set-offs, refunds and presumed payments, the search of old headers for payouts, and
`--misplace-ether`. `release5.go`, in the packages `transit` and `rules`, keeps what older successors need to replay. The code is about as
long as before.

[Users' own withdrawals](withdrawals.md) came later.
