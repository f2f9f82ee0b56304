# Finding promises, and statements

## The problem

An independent review could find a transaction's promise after 53 s, and not after 143 s. It could never find a bundle's by
a leg's hash. For a day's accounts it had to keep its own copy of the record, which has no order but time.

## The index

| option | why not |
| --- | --- |
| The chains' index of hashes | It knows only legs that landed, and no promise or beneficiary. |
| A hash table in memory | It grows with the record: 27 million keys at the default retention, and without end in an archive. |
| A Bloom filter for each block | A look-up reads one for each second of history. |
| Pebble | It would bring its own log, compactions and threads to a disk that we pace, for data that needs no durability. |

None of those was built. The index is a small log-structured merge tree, on oracles only, so members pay nothing for it. An
entry has 48 bits of key and 48 of place. A place is a group of 64 statements, which the store reads as one anyway. That
makes a busy address cheap, and puts an address's promises, claims and payments under one key, in the order of time.

A run's name has the hash of its last block, and each page has a checksum. Anything doubtful is built again, and until then
a look-up says that it cannot tell.

The first version wrote a full table before it took the next block. Under load, look-ups would have waited for a paced
write every few seconds, so the table is now saved beside the next one.

Promises that are not in the record yet are found by a follower, which scans their bytes. An index of legs there would have
cost every request something.

### What it costs

Four runs offered 100,000 requests a second for 20 s to one quiet machine with 32 cores, which served 82,000 to 85,000.
The figures are for both oracles together.

| seed | cores, without the index | with it | peak MiB, without | with it |
| --- | --- | --- | --- | --- |
| 27201 | 0.60 | 0.78 | 687 | 1,095 |
| 27202 | 0.43 | 0.49 | 929 | 750 |

`BenchmarkIndex` takes 0.6 to 1.0 µs for a promise. The index had 27 MiB when the record had 215. During the second run,
`keelhaul lookup` took 53 ms, and the statement of the busiest sender, with 7,518 rows, 0.6 s. Reading each page of the
record once for a statement, and not once for each verdict, took an oracle's time for a row from 26 to 16 µs.

## Old receipts

The record has no signatures. Three ways to give a whole receipt after the sequencers' 72 s were considered:

- Signing a recorded promise anew is unsafe. After an override the record may hold a statement that nobody signed, and a
  signature could make it half of a conflict.
- Oracles could follow the stream of promises, but then followers would sign everything, with or without readers.
- The leader appends 97 bytes for each batch to a file, ten times a second, and never syncs. A gateway builds the tree from
  the record. This was built. A leader that is killed loses its last 100 ms of signatures, and a lost disk all of them.

## Adding up

Verdicts list penalties, but not repaid debts, rewards or payouts. An opening balance worked out from such rows would add up
whatever they lacked. So each block's verdicts now have every change of a balance, with the balance afterwards, and
clients check each row against the next, and the last against the ledger.

## What an archive still costs

The record's own index stays in memory, at about 280 bytes for a block and 4 for each 64 promises, and a start reads all of
it. Those sizes are from the types, and no long run has confirmed them. For years of history it must move to the disk.

## Forgotten verdicts

When the rules forget the hash of a tracked promise, its verdict is still needed for look-ups. It is stored with the
settlement block in which the hash is forgotten, under the name *forgotten verdict*.
