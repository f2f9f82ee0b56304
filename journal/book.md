# A faster book

The book is the deterministic state machine that decides requests, and most of its time went on waiting for memory. It
now keeps its state in flat hash tables, and prefetches the keys that the next requests will need. This decision still
holds; [chain-work.md](chain-work.md) tuned the tables further, and [state-by-lifetime.md](state-by-lifetime.md)
replaced the checkpoints mentioned here.

## The problem

At 40,000 requests a second on a busy machine, the book took 45% of the event loop's time, and a restart replayed the
log only twice as fast as real time. A returning sequencer therefore took 24 s to be ready, against a limit of 20 s, and
one failover took 539 ms. A profile showed a third of the book's time in Go's maps, which wait for memory three or four
times in each lookup, and a tenth in hashing request IDs.

## Measurements

We ran `go test ./internal/sequencer/admission -run - -bench Replay -benchtime 2000000x` on the old and the new code
side by side, once each. The machine's other work differed between the rows, so compare figures within a row only.

| step | old, µs a request | new, µs a request |
| --- | --- | --- |
| One flat table for each map, a prefetch instruction for each key, and request IDs hashed in SIMD lanes | 8.2 | 8.5 |
| The same with a hash of two multiplications in place of `maphash`, keys by pointer, and no lock around a prefetch | 10.6 | 6.0 |

## The choice

`internal/platform/flatmap` uses open addressing, in 512 shards that grow one at a time. Before the book decides the
first of 32 requests, it prefetches every address that those requests will need. When the book closes a block, it
prefetches eight legs ahead.

## Wrong guesses

- We expected prefetching alone to halve the cost, and it gained nothing. Each lookup now hashed its key twice, and
  `maphash` took a sixth of the time. In addition, under nested paging a prefetch that misses the TLB blocks too.
- We blamed the book for the p99. But on the running network, the book's share fell only from 45% to 37% of a core, and
  most of that share was page faults that happened to occur in the book. See [runtime.md](runtime.md).
- We planned to write each statement to a checkpoint only once. That would save half of the checkpoints' bytes, at the
  price of a second kind of file to fetch, check and prune. [Rate-limiting the writes](disk.md) removed the harm without
  it, so we did not build it then.
- Moving the book to a goroutine of its own would save an acknowledgement some 0.3 ms of waiting, but the simulation
  could then no longer drive the event loop. We did not build that.

## A snapshot's lock

We stopped a first soak after ten minutes, when 44 of its 297 two-second windows had exceeded 15 ms. While the leader
wrote its accounts to a checkpoint, the p90 of admission rose from 0.6 to 3.2 ms. The checkpoint's writer looked up
every row in a Go map of changed rows while it held the table's lock, and the event loop slept on that lock for each
account. Changed rows are now listed by page, and the writer holds the lock only to copy 128 rows. Short runs have too
few accounts to show this problem. We did not measure the gain, because the host was busy for most of the next soak.
