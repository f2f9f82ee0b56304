# No command makes or loses ether

**Decided:** release 4 adds chains without ether, empties them into the ledger before they leave, refuses unannounced transfers
to the vault, and ties every foreign fee recipient to a surety. A successor proves where ether belongs, or stops. This holds,
but for the successor, which now reads [the cashbook](cashbook.md).
[docs/money.md](../docs/money.md) has the result.

## The problem

An independent review listed five ways in which release 3 lost ether, paid it twice or made it: bugs 1130 to 1134. Each was a stated
limit. The options below were weighed by reasoning. None of this is on the critical path, but for one comparison of addresses
for each leg, which was not measured.

## Why a new release

Every node derives an added chain's balances from the genesis. Without a new rule we could only have refused `add-chain` on any
network with an `alloc`, which is every useful one. No message changed its form, so the protocol kept its version.

## The vault

| option | verdict |
| --- | --- |
| Credit whatever arrives | The record holds only the hashes of a simulated chain's transactions. |
| The gateway asks settlement | It needs a call in the path that keeps a connection's order, at each entrance. |
| **The book refuses, by the awaited hashes in settlement's status** | Chosen. It is one check, and repeats work as ever. |

A contract can still send there, as to any address without a key. Code in the vault could not stop `SELFDESTRUCT`.

## A chain that leaves

| option | verdict |
| --- | --- |
| Refuse while it holds ether | Users cannot move ether off a chain, so every removal would need the overruling flag. |
| Users prove their balances | A simulated chain's digest is a sum, which has no proofs, and users would have to act. |
| Move the balances after it has left | The members have erased their copies by then, so one disk would hold them all. |
| **The operator states them, and the chain stays until the last** | Chosen. The supply caps them, and rising addresses make each count once. |

The operator is trusted for the list, though anyone who has followed the chain can check it. In one run on a busy
machine, removing a young chain with 10,003 balances took 7 s. A transaction holds 4,096, and one goes in each settlement block.

## A successor

The record's headers hold every payout whole, so an account needs no longer list than its 16: a recovery reads the undone ones
from stores and archives. A deposit's purpose was only in its announcement. It is now also the transfer's data, which costs a few
hundred gas. What is still unknown stops the command. That needs a flag of its own, because nearly every successor has to be given
`--lose-chain-blocks`.

## The queue of payouts

A fee or a least amount would strand small penalties. Instead, a queue of 256 takes only whole balances, which is the default
amount. To hold a further place then costs a penalty each time.

## What we got wrong

- **A closed chain returned its queue at once, but could still seal those payouts.** That was harmless while its balances ended
  with it. Now they would have come back twice, so the queue stays until the chain has left.
- **An advance lowered its chain's supply for good**, even once it was settled. A removal would have cut all balances by it.
- **`finish-upgrade` returned before the sequencers had the new rules.** By hand, the very next transfer to the vault got a
  promise. The command now waits until a quote for one is refused. That stray ether later stopped a recovery, as it should.
