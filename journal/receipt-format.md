# The receipt

A receipt holds a promise that is hashed as an EIP-712 struct, a Merkle proof, and one signature over the Merkle root of
the promise's batch. The cost of signing therefore does not grow with each request. This decision still holds.

## The problem

A receipt has to bind the operator by itself, and has to be verifiable both offline and in a contract. The leader makes
40,000 receipts every second.

## The options

| option | signing, at 43 µs a signature | verdict |
| --- | --- | --- |
| a signature for each promise | 1.7 cores on the leader, growing with the load | simplest, but puts per-request cryptography on the one node that cannot scale out |
| BLS or Ed25519 | not measured | contracts and wallets check secp256k1 and EIP-712 with what they already have |
| **one signature for a batch's Merkle root** | one for each frame, so it falls per request as load rises | chosen |

The promise is hashed as an EIP-712 struct, and the tree hashes sorted pairs, so OpenZeppelin's `MerkleProof` and
`ECDSA` verify a receipt unchanged. The hash covers every term: the sequence number, the request, the beneficiary, the
penalty, the deadline, and each leg's chain, block, position and transaction. The genesis hash salts the EIP-712 domain,
so a receipt is worthless on another network.

## Decisions inside the format

- *The epoch is part of the batch and not of the promise,* and any replica may sign a committed batch. So a client that
  retries after a failover gets the same promise and the same batch, and only the signature differs.
- *A batch is one gateway's frame,* not one entry of the log. The frames of an entry can then be hashed and signed in
  parallel. A gateway also gets a tree with only its own leaves, which keeps proofs short.
- *The book keeps statements, not hashes or trees.* Standbys therefore never hash. When a request is repeated, the
  leader must hash its batch again, which is at most 256 promises. We underrated that cost; see
  [repeats.md](repeats.md).
- *Statements travel from the sequencers to settlement without their sequence number or signature.* A statement then
  takes 113 bytes at 1.3 legs. Settlement identifies the sender by its certificate. Checking a signature for every batch
  would cost each of five processes a tenth of a core, and would prove nothing that a receipt does not prove.

## A trap

A proof made of sorted pairs does not prove the index of its leaf. A verifier must therefore check separately that the
sequence number lies within the batch. One of the invalid test vectors has a good proof and a good signature, and fails
only that check.

## The gas of `verify`

These figures are from solc 0.8.37, with its optimizer.

| legs | hashes in the proof | gas |
| --- | --- | --- |
| 1 | 0 | 11,711 |
| 2 | 4 | 13,657 |
| 2 | 8 | 14,541 |
| 16 | 8 | 29,090 |
