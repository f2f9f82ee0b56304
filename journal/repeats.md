# Repeated requests

Answering a repeated request meant hashing its whole batch again, and that dominated the leader's signing time. The
signer now caches the Merkle trees of the last few seconds. This decision still holds, and
[budgets.md](budgets.md#asking-again-for-old-batches) later moved older repeats off the hot path.

## The problem

At the baseline (`17f9d05`), the leader's signing goroutines used a whole core, 82% of it in Keccak. A frame waited
23 ms on average between its commit and its answer. We had budgeted 2.5 µs for each promise, and the profile showed
25 µs.

## The cause

The book keeps statements and not Merkle trees. Repeated requests were 2% of the load, and for each of them the leader
hashed and signed the whole batch again. That creates a feedback loop: a slow leader makes frames larger, and larger
frames make each repeat more expensive. At 256 promises a batch, 800 repeats a second cost five times as much as the
40,000 new promises.

## The options

| option | cost |
| --- | --- |
| Keep every tree for the 70 s that a request is remembered | 180 MB, and useless after a failover unless standbys hash too |
| Cap batches at 32 | a signature for every 32 promises, and still 32 hashes a repeat |
| **Keep the trees of the last few seconds, in the signer** | 16 MB; chosen, and the only one built |

Repeats are nearly always retries, so they concern recent promises. A repeat of an old promise still hashes its batch
again, which [batched cryptography](lanes.md) made five times cheaper.
