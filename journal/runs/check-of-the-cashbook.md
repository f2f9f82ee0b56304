# An independent check of the cashbook

It found no user who lost a wei. It found two ways in which the operator paid twice, one in which intact blocks were undone, and
two smaller bugs. All networks were made without `--testing`, and ran as real processes on six crowded cores.

## What is promised

[money.md](../../docs/money.md#the-cashbook) and [recovery.md](../../docs/recovery.md#successors) promise this:

1. No disk holds a payout without the ledger that made it.
2. In a successor every owner keeps its ether, apart from the transactions that are undone. The sum never changes.
3. No penalty, payout, deposit, slash, surety or balance of a removed chain is paid twice or lost. An undone promise is paid.
4. If an undone deposit or refund was spent, the operator pays.
5. A chain counts as far as an intact cashbook has its payouts, and the plan lists what is lost.
6. Networks, backups and successors of release 5 open, and `recover` stops where they cannot tell.
7. The pages cost no service while a node is down, and their store is bounded.

## The judge

Six users sent transfers, claimed hidden receipts and ordered payouts to each other, about 30 requests a second together. A
seventh paid sureties. The judge kept what they had sent and got back. After each recovery it read the nonces, to learn which
transfers and payouts had survived, and claimed every receipt without a verdict. Each user then had to own exactly its start, those
transfers, fees and payouts, and each penalty once. All ether had to add up, but for at most 3 gwei in an EVM's fee vault.
The guarantor's and the operator's shares were checked only through that sum, and by reading them.

## Random recoveries

Twelve networks of three simulated chains and an EVM chain made 40 successors, two to four in a row, with 16,020 receipts, 5,804
payouts and 3,233 hidden receipts. Chains joined and left, nodes were killed, emptied or paused for 13 s, and the operator
deposited, withdrew and backed up. Some had standbys, pruned after 20 s, or took old claims for only a look-back. Each disk then
went back to a time of its own or was lost, and 30% had their pages damaged. Five networks mixed in their predecessors' disks.

Every balance was exact in all 40. The last 15 ran after the fixes of bugs 2400 to 2403. Two earlier networks stopped before their
last successor, because the judge could not tell which of two transfers with one nonce had landed on a chain that was gone. It now
takes the one with a receipt.

## Single trials

| trial | result |
| --- | --- |
| 67 copies of one disk, mostly just after its node was emptied or restarted | Each alone accounted for its payouts. |
| Each member paused, dead and emptied in turn; pages damaged everywhere; twins dead and emptied | 56 payouts could be spent after 2.4 to 4.3 s, but for two after 6.1 and 6.9 s. No disk had over 64 pages when counted. |
| No page on any disk, with an added and a removed chain, with and without a backup | Exact. The removed chain came back, and left again. |
| A removal cut off while it was returning, with 4,096 of 50,000 balances staged, and with 33,624 uncredited | Exact, for the users and a sample of 516 owners. |
| 18 ether of debts, and an undone deposit that had repaid 12 | The operator owed the vault 12, and later deposits paid all. The judge knew no such debt, so its differences were checked by hand. |
| A withdrawal, a refund of stray ether, and a payout and a deposit repeated with `--nonce` | Each was paid once. The operator bore the undone refund. |
| A conflict that was reported again in two successors; a late claim that was repeated | Each was paid once. |
| A new group without pages, and then a successor | Exact. |
| A backup of release 5, with chains from before, during and after the upgrade | Exact. Before `finish-upgrade`, `recover` stopped, and release 5's program read the disks. |

## Finds

- [2400](../bugs/2400-renewal-voids-the-cashbook.md): After a routine renewal of certificates, `recover` ignored intact pages, and
  undid 96 of 177 final transfers.
- [2401](../bugs/2401-second-successor-pays-inherited-promises-again.md): A second successor paid 6 promises again, and 7 honored ones.
- [2402](../bugs/2402-undone-first-surety-stops-a-chain.md): An undone surety left its chain without promises.
- [2403](../bugs/2403-plan-omits-a-removed-chains-lost-blocks.md): The plan did not say that a removed chain's receipts would be paid, 57 of 57, without its disk.
- [2404](../bugs/2404-upgrade-pays-a-prepaid-penalty-twice.md): The start of release 6 in an older successor paid 8.8 ether of penalties again.
  That was chosen, and is a limit: no disk says which penalty an advance stands for.

The trials that had shown the first four were repeated after their fixes, and passed, or for 2403 had the line in the plan.

These follow the manual, but may surprise:

- A successor ends the late claims of hidden receipts whose windows had closed.
- A promise that was paid for a late block can read honored in a successor. The payment stays.
- If a chain goes back behind its inherited head, the kept promises of its unproven blocks are paid too: 15 and 16 in two runs.
- An undone deposit cannot be repeated while an earlier nonce of its payer is undone too. The command only says that it is not final yet.

A wrong guess: a user with one penalty too many after an upgrade looked paid twice. Its verdict had turned to honored.

## Not covered

Full load, which [another run](cashbook-at-full-load.md) has. Bundles and splits. Chains with another team's fee recipient. Overrides
and forks. Forged pages. Removed members. `--fund`. Partitions, and the loss of writes that were not synced: the disks were in memory.
