# The receipt

**Problem.** A receipt has to bind alone, offline and in a contract, and 40,000 of them are made every second.

| option | signing, at 43 µs a signature | verdict |
| --- | --- | --- |
| a signature for each promise | 1.7 cores on the leader, growing with the load | simplest, but puts per-request cryptography on the one node that cannot scale out |
| BLS or Ed25519 | not measured | contracts and wallets check secp256k1 and EIP-712 with what they already have |
| **one signature for a batch's Merkle root** | one for each frame, so it falls per request as load rises | chosen |

The promise is hashed as an EIP-712 struct, and the tree uses sorted pairs, so OpenZeppelin's `MerkleProof` and `ECDSA`
verify it unchanged. Every term is under the hash: sequence, request, beneficiary, penalty, deadline and each leg's
chain, block, position and transaction. The genesis hash salts the domain, so a receipt is worthless on another network.

**Decisions inside the format.**

- *The epoch is in the batch, not the promise,* and any replica may sign a committed batch. So a retry after a failover
  gets the same promise and the same batch, with only another signature.
- *A batch is one gateway's frame,* not one log entry. The frames of an entry are then hashed and signed in parallel,
  and a gateway gets a tree with only its own leaves, which keeps proofs short.
- *The book keeps statements, not hashes or trees.* Standbys never hash. A request that comes again costs rehashing its
  batch, at most 256 promises. We underrated that: see [repeats.md](repeats.md).
- *Statements travel without their sequence number or signature* from the sequencers to settlement: 113 bytes at 1.3
  legs. Settlement knows the sender by its certificate. Checking a signature for every batch would cost each of five
  processes a tenth of a core and prove nothing that a receipt does not.

**A trap.** Sorted pairs do not prove a leaf's index, so "the sequence lies within its batch" is a separate check. One of
the invalid vectors has a good proof and a good signature, and fails only there.
