# The operator's key

**Decided:** an operator transaction replaces the key, and the new key signs it too. From release 6 on the operator signs EIP-712 typed data,
from a file, at a remote signer or offline. [docs/operating.md](../docs/operating.md#the-operators-key) has the result.

## The problem

The genesis fixed the key, and it had to be a file beside the configuration (bug 1521). The address had four jobs: it signed operator
transactions, signed overrides, got withdrawn collateral, and got half of each block's fees. A change must move all four.

## Choices

They were made by reasoning.

| question | choice | what lost, and why |
| --- | --- | --- |
| Where is the operator kept? | In the registry, with the chains. It reaches every role, the cashbook and a successor's genesis already. | A field of the record's state would have needed each of those paths anew. |
| Whom does an old block pay? | A block's payments name a later operator. | A look-up by time: an old block's credits would then depend on whether its reader has heard of a change. |
| What is signed? | Typed data with the action, the amount and the address, and a digest of the rest. | A bare hash, which no standard signer signs. `eth_sign` of that hash shows a person nothing, and payouts are typed data already. |
| How does an offline key sign? | The command prints the typed data, and reads the signature. | Files of unsigned transactions: `remove-chain` and others send several, of which each depends on the record. |
| Where is a new key? | In a file that is named after its address. The record says which one counts. | Renaming it over the old one, which a crash could leave on either side of the change. |
| How does a contract follow? | Each change of keys signs its own number among those. | The operator's nonce has gaps, so a relayer could skip a retirement. |
| Is there a delay? | None. | It would not help. Within it, the thief and the owner have the same key, and could each undo the other's order. |

So a thief who is quicker can lock the operator out. `recover --successor --operator` is the way back.

## A stolen signing key

An ordinary retirement lists the key for 690 more blocks, for programs that read only `signers`, and then binds for 210 more. `--stolen` drops
the 690. The 210 cover the deadlines that a client accepts with a list from just before. Without them the operator could call its own key stolen,
and escape a receipt (G39). So the key's last claim comes 810 blocks after its retirement, and not 1,500. This shortens the time in which the
thief can fool a client to the age of that client's list. It does not protect the escrow, which a thief can claim in the first second.

## Wrong guesses

- Typed data first counted once a block had *begun* under release 6, as excerpts do. A command in the first second after `finish-upgrade`, or
  in a successor's block 0, would have been refused. A unit test found that.
- The old key's signature stopped counting with the change, so the member that waited for that very transaction would have called it forged.

## Tested with

`set-operator` took 1.05 s on a local network, which is one settlement block. Anvil's `eth_signTypedData_v4` is the remote signer in the tests. The names that Web3Signer and Clef use for that call are tried next, but neither
program was run.
