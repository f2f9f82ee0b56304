# What was taken from other designs

Before designing Keelhaul, we read about commitment games, multi-chain commitments and preconfirmations. This file lists
what we took from each system and what we left, and those choices still hold. We did not run or measure any of the
systems.

We found no system that signs a position, makes the promise durable first, and pays when the promise is broken.

| from | taken | left, and why |
| --- | --- | --- |
| Sequencer commitment games (Optimism's research request; Primev) | escrow, a signed statement, a deterministic oracle that pays the user | |
| Emily | the commitment as a predicate over final blocks | rejecting the block: independent chains will not do that for us |
| Drake's based preconfirmations | two classes of fault: a miss costs the stated penalty, a contradiction slashes a bond | promising state roots, which makes issuing serial |
| Bolt | admission against final state plus all promised debits | promises held in memory only; no position or penalty in the signature |
| mev-commit | EIP-712; paying the user, not burning | answering before storing; no reserve for each promise, so short stake pays in part; an oracle that reads a failed lookup as absence |
| Fabric's URC | a withdrawal delay; burning most of a slash, since operators there could challenge themselves | collateral that cannot be reserved |
| Taiyi | sequence numbers; a cut-off before the seal | reserving space without the body, which lets a user get the promiser slashed |
| Radius | a receipt with height, position and Merkle path | signing first and replicating later; no epoch |
| Taiko's 156-block reorganisation; etcd's and NATS's lost-disk reports | never trust a restarted node's own sense of being caught up | |
| op-conductor | one promiser on Raft | replicating only whole blocks, so promises of the open block die with the leader |
| Sunlight, Tessera | one signature over a batch's root | batching by timer |

## Multi-chain commitments

We found proposals for synchronous commitments across chains, but no implemented receipt that names several chains.
Atomic inclusion cannot be forced on chains that seal their blocks independently. So Keelhaul promises atomic inclusion
and puts a price on failure: there is one statement for all legs and one verdict, and the whole penalty is paid if any
leg misses. A single sequence over all chains gives the other half of "synchronous": two bundles are in the same order
on every chain that they share.

## Penalty farming

Penalty farming was the attack that shaped most rules. Whoever sees a chain lag before the sequencer does can buy
promises that will break, for a tenth of their penalties. That is why a chain's block window closes when its delay
grows, why a sender is refused with `sender_recovering` after a missed leg, and why exposure is capped.
