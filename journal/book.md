# A faster book

**Problem.** The book took 45% of the loop at 40,000 requests a second on a busy machine, and a restart replayed only twice
as fast as real time. That made a returning sequencer take 24 s, against a limit of 20, and once a failover 539 ms. A profile
had a third of it in Go's maps, which wait for memory three or four times in a lookup, and a tenth in hashing request ids.

`go test ./internal/sequencer/admission -run - -bench Replay -benchtime 2000000x`, old and new side by side, one run each. The machine's
other work differed between the rows, so compare within a row only.

| step | old, µs a request | new |
| --- | --- | --- |
| One flat table for each map, a prefetch instruction for each key, ids hashed in lanes | 8.2 | 8.5 |
| The same with a hash of two multiplications in place of `maphash`, keys by pointer, and no lock around a prefetch | 10.6 | 6.0 |

**Choice.** `internal/platform/flatmap`: open addressing in 512 shards that grow one at a time. The book asks for every address that 32
requests will need before it decides the first, and looks eight legs ahead when it closes a block.

**Wrong guesses.**

- We expected prefetching alone to halve the cost, and it gained nothing. A lookup now hashed twice, `maphash` was a sixth of
  the time, and under nested paging a prefetch that misses the TLB blocks too.
- We blamed the book for the p99. On the running network its share fell only from 45% to 37% of a core, and most of that was
  page faults that happened to land in it; see [runtime.md](runtime.md).
- We planned to write each statement to a checkpoint only once. It would save half of the checkpoints' bytes, for a second
  kind of file to fetch, check and prune. [Pacing](disk.md) removed the harm without it, so it was not built.
- Moving the book to a goroutine of its own would save an acknowledgement some 0.3 ms of waiting, and take the loop out of the
  simulation's reach. Not built.

## A snapshot's lock

A first soak, stopped after ten minutes, had 44 of its 297 two-second spells over 15 ms. While the leader wrote its accounts to a
checkpoint, admission's p90 went from 0.6 to 3.2 ms. The writer looked up every row in a Go map of changed rows, under the table's lock, and the loop
went to sleep on that lock for each account. Changed rows are now listed by page, and the lock is held only to copy 128 rows.
Short runs have too few accounts to show this. The gain is not measured: the host was busy for most of the next soak.
