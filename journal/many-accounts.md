# Thirty million accounts

**Decided:** Accounts load on eight goroutines, their index is smaller, they make no room for garbage, and a copy from
another node is written as fast as the disk takes it. A removed chain's accounts are forgotten, and their memory is
reused. An override no longer sets off elections. **Restarts under full load still miss their limits:** the sequencers
narrowly, and a chain on an empty disk by far. A sequencer stays within 2 GiB at 40,000 requests a second, but not at 80,000.

## The problem

An independent test with 30 million accounts found that all sequencers were ready 4.2 s after a restart, against G22's
3 s. One on an empty disk took 8.5 s and a chain 8.8 s, against G23's 6 s, with light load and their data in memory. A
sequencer took 2.1 to 2.4 GiB, and an override set off 10 to 17 elections.

## How we measured

Real requests take five minutes to make so many accounts. So a trial build let each of 60,000 marked transfers touch 498
further addresses, in the chains and the sequencers alike. The largest chain had 9 million accounts. All nodes and the
load shared one 32-core virtual machine and its disk, and the three sequencers shared ten of the cores. The stream of
accounts had been written only once, and held 1.3 GB. Each figure is one run.

| at 40,000 requests a second | first run | with parallel page faults, and copies without pacing | goal |
| --- | --- | --- | --- |
| All sequencers restart with no load, until a receipt | 2.3 s | 2.5 | 3 |
| All sequencers restart, until all are ready | 3.2 s, of which restoring 2.6 | 3.2, and 2.5 | 3 |
| A sequencer on an empty disk | 14.1 s: receiving 3.3, restoring 3.0, syncing 5.0 | 6.2: 3.3, 1.9 and 0.1 | 6 |
| The largest chain restarts | 4.5 s | 3.8 | |
| The same on an empty disk | 12.5 s | 10.8 | 6 |
| A sequencer's peak memory | 1,996 MiB | 1,961 | 2,048 |
| The same after 30 s at 80,000 a second | 2,223 MiB | | 2,048 at 100,000 |
| p50 / p99 over 12 s, ms | 8.1 / 24.0 | 7.1 / 19.8 | as without those accounts, which gave 6.3 / 14.9 |
| An override, until the last chain opens | 36 s, with no election | | no election |

Parallel page faults gained nothing here. Loading 9 million accounts takes about 2.2 s of processor time, so three
sequencers that load together keep their ten cores busy. A sequencer on an empty disk could still load while it receives.

**The chain's time is not explained.** A rebuild fetches a checkpoint, fetches and executes the blocks since, and writes a
new checkpoint, one after the other. Any marked transfer among those blocks counted 250 times, which the second run tried
to rule out by an early checkpoint. Nor do we know why the p99 is higher.

## The changes

| change | why |
| --- | --- |
| Reading, page faults, indexing and the digest run on eight goroutines. | One goroutine did each. A chain also appends its rows first, and indexes them afterwards. |
| The index has buckets of one cache line, with a tag of 8 bits and a row. | It takes 0.26 GiB, or 9 bytes an address, in place of 14. A split must now read its rows' addresses. |
| A slice is longer where addresses use few chains. | One row for five changes suited addresses with six accounts. With one each, a lap would hold twice as many bytes of changes as of rows. |
| Garbage is limited to 256 MiB, unless more of the heap holds pointers. | The collector allowed a quarter of the heap, although it never reads the rows. |
| The shards of a hash table grow at 40% to 65% full. | They fill evenly, and all doubled at the same moment. |
| A log with a backlog of 32 MiB, and a rebuilt chain's checkpoint, are written with no pause between pieces. | Pacing held them to 120 MB/s. |

## A removed chain

Under `Rules8` the book clears the table 70 s after the chain has left. Each entry then sweeps 256 rows, and puts
the empty cells, lines and rows on free lists, from which new accounts take theirs. The process does not shrink, but it
stays within the most accounts that it has held at one time, which `max_accounts` bounds.

Moving rows together would give the memory back. But the stream names accounts by row, so the whole set would have to be
written again, beside snapshots that read it without a lock. Reuse needs one more kind of log record.

The cost is that the book can no longer tell a request that was paid on that chain from a new one. Both then
get `unknown_chain`. Our first version forgot the accounts at once, which a random seed showed to be wrong (bug 1042).

## Wrong guesses

- We expected loading to be most of a start on an empty disk. Our own pacing of the disk was more.
- We timed restarts on a machine whose host takes free memory back. There the first touch of a MiB costs 6 ms, and loading
  took 10 s.
