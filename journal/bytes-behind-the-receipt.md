# Where the bytes go, and how few would do

**Decided:** chains compress their blocks, busy records and small chains write fewer checkpoints, and all three members still copy each chain.
**That misses 250 MB/s** on the bench, whose data cannot be compressed. The guarantees, as they are kept today, need 250 and the checkpoints.

## The account

A trace of every write under steady.json, at 40,000 requests a second, gave these MB/s, in one run of 28 s and one of 38 s. *Least* is the payload times the copies that the design keeps.

| who writes | what | before | after | least | why |
| --- | --- | --- | --- | --- | --- |
| 3 sequencers | the log | 91 | 90 | 85 | Nothing is signed before it is on disks. The rest pads pages. |
| | statements, for repeats | 16 | 16 | 16 | They outlive the log fivefold. |
| | accounts and heads of checkpoints | 10 | 10 | | They are increments already. |
| | anchors | 0 | 9 | | They are new, and no part of this work. |
| 6 chains | legs as they came | 33 | 0 | 0 | They are now acknowledged from the log of blocks, which is a change of the path. |
| | blocks | 27 | 25 | 24 | The rest is each leg's hash and sender. |
| | checkpoints | 3.5 | 2.9 | | They are a tenth of the blocks, which bounds a restart. |
| 3 members | copies of blocks | 82 | 76 | 72 | |
| | copies of checkpoints | 9.8 | 8.6 | | |
| | their log, and the record | 19, 19 | 19, 19 | 19, 19 | One bad sector must not harm both ([holes.md](holes.md)). |
| | checkpoints of the record | 7.4 | 2.9 | | |
| 2 oracles | the record, its index, checkpoints | 13, 2, 5 | 13, 2, 2 | 13, 2 | |
| all | | 338 | 294 | 250 and checkpoints | |

## Compression

We took the transactions of two blocks of Ethereum's main network, which go-ethereum has as test data, without those over 20 kB, and laid them out as a run with hashes and
senders. The bench's calls are random bytes. The table has the size after compression, and the time for each byte, in pieces of 100 kB on one busy core.

| | 100 transactions | 319 transactions | the bench's blocks |
| --- | --- | --- | --- |
| Snappy | 58%; 1.0 ns | 61%; 1.4 ns | 99%; 0.3 ns |
| **S2** | 57%; 1.0 ns | 59%; 1.7 ns | 95%; 0.6 ns |
| Zstandard, fastest | 55%; 8.4 ns | 57%; 4.9 ns | 96%; 2.4 ns |

A byte of a block costs about 10 ns on its way to three members and four disks. So on such data S2 should save 45 of 109 MB/s, and processor time too. That is computed,
since we have no load of real transactions. On the bench it saves 5%, and costs 0.7 µs a request.

The chain compresses once. Members store what they get, and no longer decode a run. The hashes stay uncompressed, so indexes read no more than before. A payload that would shrink
over sixteenfold stays as it is, which bounds what a false record can make a reader allocate. Compression starts at `finish-upgrade`, because release 5 cannot read it.

## Checkpoints

A busy record's checkpoint has 11 MB, nearly all of it open promises. It was taken every four blocks, and written four blocks later, so a start judged up to eight again. It is now
taken every nine, and written after two: up to eleven blocks, or 0.15 s more, for 5.3 MB/s in place of 12.4. Its encoding is copied twice and not four times, and is held for two blocks and
not always.

A chain wrote a checkpoint after 4 MiB at the least. With 64 chains the members saved 13 a second, at three fsyncs each. The least is now 40 MiB.

## Not taken

| | MB/s | why not |
| --- | --- | --- |
| Two members copy each chain | −29 | A final block would be on three disks and not four, and the third member would fetch all history just when a zone has failed ([standbys.md](standbys.md#the-copies-weighed-again)). |
| Members keep halves and a parity | −39 | The loss of the chain and two members would lose blocks. |
| Copies leave out hashes and senders | −8 | Each member would hash every transaction for its index, and a rebuild would recover every sender. |
| Members take every second checkpoint | −4 | A rebuild would take up to twice as long. |
| Checkpoints name the open promises' blocks | −4 | Recovery could no longer read them from a checkpoint alone. |

These figures are computed.
