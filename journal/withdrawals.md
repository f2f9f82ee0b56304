# Users' own withdrawals

**Decided:** a withdrawal is a plain promised transfer to the deposit vault, with the data `withdraw`. The record finds it in the final
block, and credits it once it has seen its promise. [docs/money.md](../docs/money.md#withdrawals) has the result.

## The problem

Ether left a chain only with the operator's signature (bug 1553). That signature was also all that kept a hostile chain from moving its
whole supply to its own balance. And of a simulated chain's transactions, the record has only the hashes.

## Options

They were weighed by reasoning, and only the last was built.

| how the record learns of it | why not |
| --- | --- |
| The user announces the transfer first, as the operator does for a deposit. A review proposed this. | Announcements are free, and the record cannot check a balance. Each goes into every status and into the sequencers' log. Any bound on them lets empty accounts lock everybody out. It also costs a settlement block more. |
| The user shows the receipt and the transaction afterwards. | A client that dies in between leaves its ether in the vault. |
| The sequencers send the transaction with the statement. | It changes the promise archive, the book's checkpoint and the statements, all on the receipt's path. |
| **The chain's block shows it.** | An EVM block has its transactions already. A simulated chain repeats its withdrawals in the header's payments. |

So a withdrawal pays gas, needs one step, and works from any wallet. The book pays one comparison of addresses for each leg.

## The bounds on a hostile chain

1. **A promise.** A statement or a claim must name that hash at that position. So the book has checked the balance, and a pause of the
   chain ends new withdrawals. The review asked for an *honored* promise. That would strand a leg which lands after its deadline, so the
   state keeps the legs of broken promises until their blocks are final.
2. **The supply.** The ledger and the other chains are out of reach, whatever else fails. A chain that brings ether of its own adds none
   to its supply.
3. **A cap, which is at first the surety.** The review wanted this only for EVM chains. But the book also takes a simulated chain's word for its
   fees, so it holds for every chain with a surety.

What remains: whoever runs a chain can forge credits, and so take that chain's own supply from its users. With a surety that is no more
than one surety, and what the operator allows. A chain without one is the operator's own, and has no such cap, since a cap by the operator's collateral
would lock users in just when that runs out. See bug 1563.

## The cap

The first cap was a surety in each look-back, because one for all time seemed to end a chain's withdrawals for good. That was a wrong guess: it let one
forged withdrawal take a surety about 220 times a day, where release 5 let nothing out unsigned. [An independent check](runs/check-of-exits-and-keys.md) showed it.
These were weighed by reasoning, and only the last was built.

| cure | why not |
| --- | --- |
| The book refuses credits beyond what legs have debited. | It shields only idle balances, and each import takes the chain's table on trust anyway. |
| Members execute each block. | Only that is whole, but settlement would run every chain's contracts. |
| Payouts to a chain raise its cap. | The team could then take each user's payout. |
| An address withdraws what was paid out to it, uncapped. | It would spare most honest users the operator. But it needs a sum for each address and chain, for good, in the cashbook and through recoveries. It is now built [as a bound](#a-sum-for-each-address), for chains with their own ether. |
| A pause stops waiting withdrawals. | A pause is in the sequencers' log, and not in the record. A cap of 0 does the same. |
| **A cap for all time, which one operator transaction sets anew.** | Honest users need the operator once a surety's worth has left, unless it sets a larger cap ahead. |

The transaction replaces what is left, and does not add to it, so it can also lower the cap. A recovery keeps the count, also of withdrawals that it undoes.

## A sum for each address

On a chain with its own ether, any account could withdraw the whole supply (bug 5000). Ether there is fungible, so only the address of a payout can hold the right.

| option | why not |
| --- | --- |
| A table of sums, which each payout and withdrawal changes. | A recovery would have to undo each change in a second place, and the cashbook would need a new kind of row. |
| The excess waits, as one beyond the supply does. | Free ether would fill the 1,024 places, and the operator could refund nothing. |
| No refund beyond the sum. | Whoever was paid by a transfer, and withdrew from a plain wallet, would have no remedy. So the rule allows it, and the command needs a flag. |
| **The sum is worked out from the lists of payouts, deposits and withdrawals.** | Chosen. A recovery already mends those. Only refunds and forgotten withdrawals need a new list. |

The cap still holds there, although a team can no longer take anybody's payout to the ledger.

## In a recovery

The cashbook has the waiting withdrawals and at least the latest 16,384 others of each chain. A list for good was not needed, as it is for
payouts: what it forgets falls on the operator, and not on a user.

The judge of [random recoveries](cashbook.md#the-judge) now makes a quarter of the users' transactions withdrawals. With `-histories 3400`,
none of 10,200 recoveries failed. They had about 56,000 withdrawals, of which 5,900 were undone and 1,900 known only to a chain. In 1,800
cases the operator paid for an undone one that was spent, which needs lost final blocks.

## Times

On a local network with slots of 2 s, `keelhaul withdraw --wait` took 1.9 to 2.1 s on both kinds of chain (four runs), and 62 ms without `--wait`.
The TypeScript client had its receipt after about 20 ms, and the credit after 1.9 to 3.3 s. That is the wait for the block to become final.

## Wrong guesses

- The first draft credited withdrawals after closed chains had begun to return their balances. One in a chain's last promised block would
  then have waited for a refund. Reading found that.
- The judge first failed about 35 of those histories, and was wrong itself. A deposit that only its chain knew can repay a debt to the
  owner of an undone withdrawal, who then can give that back.
- The simulation of whole nodes found that a quote refused withdrawals. A quote's draft has the largest value, and the rule had a lower cap.
- Members refuse a header with withdrawals before release 6. A draft took that release from the version of their log, which a new group
  begins anew, so an upgraded network's chain then stood still. Both the simulation and the test of a network's life found that.
- That simulation's judge at first forgot that the operator pays for an undone withdrawal which was spent, and failed seed 139. It now lets an
  account keep up to its withdrawals from a chain that lost final blocks. The escrow must still add up to the wei, and the judge of random
  recoveries checks the exact amount.
