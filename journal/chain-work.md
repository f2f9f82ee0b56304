# The work of a chain and of the book

We halved the chains' CPU time with prefetching, reused memory and a flat index of hashes, and we moved the book's
cleanup behind the receipts. The book's decisions did not change. These changes still hold;
[runtime-settings.md](runtime-settings.md) later removed the touching of memory that the tables mention.

## The problem

At 40,000 requests a second, the six chains used 2.04 cores and 1.7 GiB of memory. They wrote 830 bytes for each
receipt, of which 662 are the legs with their hashes and senders. The book took 5.0 µs a request on each sequencer's
event loop, and all of that time came before the receipts were sent.

All runs are `steady.json` shortened to 20 s, with five seconds of `perf record -a -g`, and each column is one run. The
later two runs also have the new event loop and the new log, which removed most of the chains' wake-ups. The rows that
come from the profile therefore say more about this work than the total does.

| six chains | before | after | after, without `internal/platform/heap` |
| --- | --- | --- | --- |
| cores | 2.04 | 1.01 | 1.15 |
| of which recovery and hashing, in the profile | 0.56 | 0.34 | |
| executing and storing legs | 0.17 | 0.12 | |
| allocating | 0.09 | 0.04 | |
| peak memory, MiB | 1,691 | 1,689 | 594 |
| bytes written for each receipt | 830 | 721 | 724 |

So most of a chain's memory was not its data, but the 256 MiB that `internal/platform/heap` touched in each process. The
busiest chain holds 67 MB after 30 s, and that figure grows with the chain's accounts and its index.

## The chain

- **Recovering senders** is the subject of [lanes.md](lanes.md).
- **Accounts are prefetched** for 16 legs at a time, during execution, during replay and while a checkpoint is loaded.
- **The chain makes less garbage.** The results of verification and the log record are built in reused memory. A block's
  transfers are stored in pages, and take 72 bytes each instead of 104.
- **The index of transaction hashes** consists of flat tables of 8-byte slots, which comes to 11 bytes a hash. Go's map
  took 25 bytes or more, and a full history has four million hashes.
- **A checkpoint** is due when the log has grown by twelve times the checkpoint's size, instead of four times. The price
  is a longer restart. With 1.5 million accounts, loading takes 0.3 s, and replay takes 1 µs a leg from memory. So a
  restart just before a checkpoint takes about 1.3 s instead of 0.65 s.

We did not build incremental checkpoints like those of the book. Each leg changes two accounts, and those changes, the
new addresses and the slices of the table add up to more bytes than the rare full checkpoint does. Nor do we let legs
accumulate for longer than 5 ms. That would fill the last SIMD pass of each batch of legs better and save about 0.03
cores, but it would add to the measured delay, which closes blocks earlier.

## The book

| µs a request | before | after | after, without `internal/platform/heap` |
| --- | --- | --- | --- |
| in the profile | 5.0 | 4.3 | 6.1 |
| of which the answers wait for | 5.0 | 2.9 | 3.7 |

**The book needs huge pages.** Without them, its prefetches alone take three times as long, because each prefetch waits
for a page walk.

- **Cleanup can wait.** Closing final legs is a third of the book's work, and no answer depends on it. `Book.Decide`
  leaves that work for `Book.FinishEntry`, which a leader can call once its legs and receipts have been sent. The second
  row of the table assumes that.
- **A new block causes no pause.** The table of recipients, about a megabyte, is now cleared shard by shard, when each
  shard is next used.
- **A checkpoint does not visit every batch.** The counts of open legs are kept in one list.
- **Allocations** are made for each frame, for each 128 legs and for each refusal. No allocation is left for each
  promise.
- **There is less arithmetic and parsing.** Limits on collateral are computed once for each settlement status. Releasing
  a promise's collateral reads only the beneficiary and the penalty. Short RLP strings have a fast path, so that `Parse`
  takes 100 ns instead of 170. Block windows are decoded without reflection, and reading an account takes no lock.
- **A prefetch is given its length.** It used to fetch two cache lines for an 8-byte slot.

The next table comes from `go test ./internal/sequencer/admission -run - -bench Replay -benchtime 1500000x`, with the
variants side by side on a busy machine.

| | µs a request |
| --- | --- |
| before, and after the list above | 3.41 and 2.70 |
| prefetching a frame's bytes before parsing: without, and with | 2.92 and 2.84; within the noise, so not kept |
| `flatmap.Map` with 512 shards that grow at three quarters full | 2.8, 3.3 |
| 64 shards | 2.6 to 3.6 |
| **64 shards that grow at five eighths** (later than the runs under load) | 2.2 to 3.2 |

The remaining time is mostly waits for memory, some fifteen for each leg. Storing a sender's row number in its leg would
save two of those waits. We did not build that.

**The book's decisions are the same.** The old and the new book gave the same fingerprint after each of 24,000 steps of
60 random histories. In the test of checkpoints, one book finishes each entry at once and the other book finishes it as
late as it can, and the books must agree.
