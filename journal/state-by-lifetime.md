# Storing state by its lifetime

A sequencer's checkpoint is incremental, and stores each kind of state according to how long it lives, in files of our
own and not in Pebble. This replaced the full checkpoints of [batching.md](batching.md) and [disk.md](disk.md), and most
mechanisms of [catching-up.md](catching-up.md). This decision still holds.

## The problem

A checkpoint was a copy of the whole book. It took 500 to 900 MB at full load, and most of it had not changed since the
previous one. So checkpoints were taken seldom, and a restart replayed up to 78 s of log. Three mechanisms existed only
to cope with that. Replicas took their checkpoints one after another. A replica that faced a long replay copied a peer's
state instead, which we called the shortcut. And raft's `Storage` rate-limited its own disk reads. A sequencer held
2.9 GiB of memory.

## The options

We measured Pebble v2.1.7 on the book's traffic, with 17.6 million rows and 2 cores. Each layout had one run on a shared
machine. The benchmark is in commit `fd80f40`, and its flags are in that commit's message.

| layout | bytes written a request | CPU a request, µs | peak on disk, GB | reopen and read all, s | lookup of an unknown request, µs |
| --- | --- | --- | --- | --- | --- |
| Pebble: batches, with its log, range deletes | 549 | 5.0 | 2.8 | 1.6 | 49 |
| Pebble: no log, a flush each second | 660 | 6.7 | 2.5 | 0.6 | 85 |
| Pebble: statements ingested as one table a second | 325 | 3.8 | 3.1 | 2.3 | 103 |
| the same, with accounts keyed by our own row numbers | 195 | 3.2 | 1.7 | 1.1 | 129 |
| **Files of our own**, as built | 185 by estimate; at most 260 (a sequencer writes 940, of which about 680 are the log's entries) | not measured separately | | 0.45 to 0.65, with all indexes built | in memory |

We had expected Pebble to write several times as much as our own files. Once tuned, Pebble does not, so **the bytes
written do not decide the question**. But Pebble's best layout is our own design inside Pebble, with row numbers of our
own and statement files that are written once. We would still have to write all of that code, and we would add a large
dependency whose compactions share a disk with the log's fsync. Pebble's figures also leave out the index of addresses,
and data that had not been compacted yet. What Pebble would have saved us is the code for crash recovery. We make up for
that with [tests that cut the power](power-cuts.md) before every change to a file.

## The design

- **Accounts.** One directory gives each address a row that covers all six chains, and an account is a cell of 12 bytes
  in that row. Each checkpoint appends the cells that changed, and one slice of all rows. Successive slices cycle
  through the whole table, so the file is needed only as far back as one cycle, and there is no compaction.
- **Statements** are appended once. Memory keeps the last three seconds of statements, and an index of 11 bytes for each
  older one.
- **The state machine no longer remembers recent requests in order to detect repeats.** A repeated request always fails
  the nonce check, so the book simply refuses it. The signer then looks the request up, outside the event loop. The book
  keeps only the requests whose promises broke, because their nonces are free again.
- **Open legs** are already in the replicated log. A checkpoint names the entries that hold them, and copies such an
  entry only when the log is about to drop it.
- **The head** is a file that names ranges of the other files, and is written last. So a checkpoint has a single commit
  point, and a node that starts falls back to an earlier head if a part is missing.
- **A transfer** to another replica sends those files from the disk, and takes no snapshot on the event loop. The
  transfer continues with any checkpoints that were saved in the meantime.

We deleted the shortcut, and replicas no longer coordinate their checkpoints. Raft sees only the entries that are in
memory, and older entries are [sent outside raft](../internal/platform/raftlog/catchup.go). That change also removes the
disk reads from the leader's event loop, which were the likely cause of [failure 32](runs/final.md#every-failure-seen).

## What we got wrong

Tests that were not written by the code's author found these mistakes before any run did. An *invitation* is the
leader's message that tells a replica to fetch a checkpoint.

- After a replica had installed a fetched checkpoint, and before it had adopted that checkpoint on disk, a repeated
  invitation started a second fetch into the same directory.
- An invitation was checked against a store that lagged behind raft's own log, so raft could restore a snapshot that had
  never been fetched.
- A disk read that took longer than four election timeouts was dropped and started again, for ever.
- A power cut inside `Log.Reset` could leave entries of another history behind an adopted checkpoint.
- A checkpoint pruned entries that a running transfer still needed.
- After a chain's accounts had been imported, their list of changes, 100 MB, was kept for reuse for ever.
- We had listed seven departures from raft's contract. There were eleven.

The first 100,000 seeds of the simulation found two more mistakes, in 7 seeds.

- **Replicas diverged after an override.** A replica fetched its checkpoint from another follower, whose disk still held
  the history that the override had abandoned. The old design took a snapshot of the follower's live state, and so did
  not have this hazard. A follower's checkpoint now counts only if it is of the leader's term.
- A catch-up began just before the last entry that the follower had committed. The follower ignored that message and
  rejected the next one, and raft ignores a rejection in that state. So the follower was out of the quorum for half a
  second, which became visible when the leader's disk turned slow.

A review also found that a read of the log held the lock that an append needs. An uncached read for a follower could
therefore still delay a receipt.

## Left as it is

- Nothing is pruned while a transfer runs, and only the connection's write deadline bounds that time.
- A restart reads every entry that has an open leg. That is about 4 s of log, and up to 15 s of log while settlement is
  down. The restart only decodes those entries.
- Some bulk work remains on the event loop, and all of it is in memory. The loop handles a byte for each open promise at
  every checkpoint, flags the senders of a whole missed block, and decides up to 4 MiB of entries that were placed anew
  together.
