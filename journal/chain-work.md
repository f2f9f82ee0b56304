# The work of a chain and of the book

**Problem.** At 40,000 requests a second the six chains used 2.04 cores and 1.7 GiB, and wrote 830 bytes a receipt, of which 662 are
the legs with their hashes and senders. The book took 5.0 µs a request on each sequencer's event loop, all of it before the receipts left.

All runs are `steady.json` cut to 20 s, one of each, with five seconds of `perf record -a -g`. The later two also have the new event loop
and the new log, which took away most of the chains' wake-ups, so the rows from the profile say more than the total does.

| six chains | before | after | after, without `internal/platform/heap` |
| --- | --- | --- | --- |
| cores | 2.04 | 1.01 | 1.15 |
| of which recovery and hashing, in the profile | 0.56 | 0.34 | |
| executing and storing legs | 0.17 | 0.12 | |
| allocating | 0.09 | 0.04 | |
| peak memory, MiB | 1,691 | 1,689 | 594 |
| bytes written for each receipt | 830 | 721 | 724 |

So a chain's memory was not its data, but the 256 MiB that `internal/platform/heap` touches in each process. The busiest chain holds 67 MB
after 30 s. That grows with its accounts and its index.

## The chain

- **Recovery** is in [lanes.md](lanes.md).
- **Accounts are prefetched** for 16 legs at a time, in execution, in replay and in loading a checkpoint.
- **Less garbage.** The results of verification and the record are built in reused memory. A block's transfers lie in pages, in 72 bytes
  each and not 104.
- **The index of hashes** is flat tables of 8-byte slots, 11 bytes a hash. Go's map took 25 or more, for four million hashes in a full history.
- **A checkpoint** is due when the log has grown by twelve times its size, and not four. The price is a longer restart. With 1.5 million
  accounts, loading takes 0.3 s and replay 1 µs a leg, from memory. So a restart just before a checkpoint takes about 1.3 s, and not 0.65.

Not built: checkpoints as increments, as the book has them. Two changed accounts for each leg, the new addresses and the slices come to
more bytes than the rare full checkpoint does. Gathering legs for longer than 5 ms would fill the last pass of each batch better,
for about 0.03 cores, but would add to the delay that closes blocks.

## The book

| µs a request | before | after | after, without `internal/platform/heap` |
| --- | --- | --- | --- |
| in the profile | 5.0 | 4.3 | 6.1 |
| of which the answers wait for | 5.0 | 2.9 | 3.7 |

**The book needs huge pages.** Without them its prefetches alone take three times as long, since each waits for a page walk.

- **Chores can wait.** Closing final legs is a third of the work, and no answer depends on it. `Book.Decide` leaves it for
  `Book.FinishEntry`, which a leader can call once its legs and receipts have left. The second row above counts on that.
- **No pause at a new block.** Clearing the recipients' table, about a megabyte, is now done shard by shard as each is next used.
- **A checkpoint visits no batches.** The counts of open legs lie in one list.
- **Allocations** are for each frame, for each 128 legs and for each refusal. None is left for each promise.
- **Less arithmetic and parsing:** limits on collateral are computed once for each view, a release reads only the beneficiary and the penalty,
  short RLP strings have a fast path (`Parse`: 100 ns for 170), gates are decoded without reflection, and reading an account takes no lock.
- **A prefetch names its length.** It used to fetch two lines for an 8-byte slot.

`go test ./internal/sequencer/admission -run - -bench Replay -benchtime 1500000x`, with the variants side by side on a busy machine:

| | µs a request |
| --- | --- |
| before, and after the list above | 3.41 and 2.70 |
| prefetching a frame's bytes before parsing: without, and with | 2.92 and 2.84; within the noise, so not kept |
| `cold.Map` with 512 shards that grow at three quarters full | 2.8, 3.3 |
| 64 shards | 2.6 to 3.6 |
| **64 shards that grow at five eighths** (later than the runs under load) | 2.2 to 3.2 |

What is left is mostly waits for memory, some fifteen for each leg. Keeping a sender's row in its leg would save two of them. Not built.

**Its decisions are the same.** The old and the new book gave the same fingerprint after each of 24,000 steps of 60 random histories. In
the test of checkpoints one book finishes each entry at once and the other as late as it can, and they must agree.
