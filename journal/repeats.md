# Requests that come again

**Problem.** At the baseline the leader's signing goroutines used a whole core, 82% of it in Keccak, and a frame waited
23 ms on average between its commit and its answer. We had budgeted 2.5 µs a promise; the profile showed 25.

**Cause.** The book keeps statements, not trees. A repeated request, 2% of the load, had its whole batch hashed and
signed again. That is a loop: a slow leader makes frames larger, and larger frames make each repeat dearer. At 256
promises a batch, 800 repeats a second cost five times as much as the 40,000 new promises.

| option | cost |
| --- | --- |
| Keep every tree for the 70 s that a request is remembered | 180 MB, and useless after a failover unless standbys hash too |
| Cap batches at 32 | a signature for every 32 promises, and still 32 hashes a repeat |
| **Keep the trees of the last few seconds, in the signer** | 16 MB; chosen, and the only one built |

Repeats are nearly always retries, so they are recent. An old one still rehashes its batch, which
[lanes](lanes.md) made five times cheaper.
