# Storing state by its lifetime

## The problem

A checkpoint was the whole book: 500 to 900 MB at full load, most of it unchanged. So it was taken seldom, and a restart replayed up to 78 s
of log. Three mechanisms existed only to live with that: replicas took checkpoints in turn, a replica with a long replay copied a peer's
state instead (the shortcut), and raft's `Storage` paced its own disk reads. A sequencer held 2.9 GiB.

## The options

We measured Pebble v2.1.7 on the book's traffic: 17.6 million rows, 2 cores, one run for each layout on a shared machine. The benchmark is in
commit `fd80f40`, with its flags in the message.

| layout | bytes written a request | CPU a request, µs | peak on disk, GB | reopen and read all, s | lookup of an unknown request, µs |
| --- | --- | --- | --- | --- | --- |
| Pebble: batches, with its log, range deletes | 549 | 5.0 | 2.8 | 1.6 | 49 |
| Pebble: no log, a flush each second | 660 | 6.7 | 2.5 | 0.6 | 85 |
| Pebble: statements ingested as one table a second | 325 | 3.8 | 3.1 | 2.3 | 103 |
| the same, with accounts keyed by our own row numbers | 195 | 3.2 | 1.7 | 1.1 | 129 |
| **Files of our own**, as built | 185 by estimate; at most 260 (a sequencer writes 940, of which about 680 are the log's entries) | not measured apart | | 0.45 to 0.65, with all indexes built | in memory |

We had expected Pebble to write several times as much. Tuned, it does not, so **bytes do not decide**. But its best layout is our design inside
Pebble: row numbers of our own, and statement files that are written once. We would still write all of that, and add a large dependency whose
compactions share a disk with the log's fsync. Pebble's figures leave out the index of addresses, and data that had not been compacted yet.
What Pebble would have saved is the code for recovery. We pay for that with [tests that cut the power](power-cuts.md) before every change to a file.

## The design

- **Accounts.** One directory gives each address a row for all six chains, and an account is a cell of 12 bytes. Each checkpoint appends the changed
  cells, and a slice of all rows. The slices go round, so the log is needed only one lap back, and there is no compaction.
- **Statements** are appended once. Memory keeps three seconds of them, and an index of 11 bytes for each older one.
- **The window for repeats left the state machine.** A repeated request always fails the nonce check, so the book just refuses it. The signer
  then looks it up, off the loop. The book keeps only the requests whose promises broke, since their nonces are free again.
- **Open legs** are in the replicated log already. A checkpoint names their entries, and copies an entry only when the log is about to drop it.
- **The head** names ranges of the other files, and is written last. So there is one point of commit, and a start goes back to an earlier head if a part is missing.
- **A transfer** sends those files from the disk, and captures nothing on the loop. It goes on to checkpoints that were saved meanwhile.

The shortcut and the turns are deleted. Raft sees only the entries in memory; older ones are [sent beside it](../internal/platform/raftlog/catchup.go).
That also removes the disk reads from the leader's loop, which were the likely cause of [failure 32](runs/final.md#every-failure-seen).

## What we got wrong

Tests written by others than the author found these before any run did.

- Between installing a fetched checkpoint and adopting it on disk, a repeated invitation started a second fetch into the same directory.
- An invitation was judged against a store that lagged raft's own log, so raft could restore a snapshot that nobody had fetched.
- A disk read that took longer than four election timeouts was dropped and started again for ever.
- A power cut inside `Log.Reset` could leave entries of another history behind an adopted checkpoint.
- A checkpoint pruned entries that a running transfer still needed.
- The list of changes of an adopted chain, 100 MB, was kept for reuse for ever.
- We listed seven departures from raft's contract. There were eleven.

The first 100,000 seeds of the simulation found two more, in 7 seeds.

- **A fork after an override.** A replica fetched its checkpoint from another follower, whose disk still held the history that the override had
  given up. The old design captured the follower's live state, and had no such window. A follower's checkpoint now counts only if it is of the leader's term.
- A catch-up began just before what its follower had committed. The follower ignored that message and rejected the next, and raft ignores a rejection
  in that state. So the follower was out of the quorum for half a second, which showed when the leader's disk turned slow.

A review found that a read of the log held the lock that an append needs, so a cold read for a follower could still delay a receipt.

## Left as it is

- Nothing is pruned while a transfer runs, and only the connection's write deadline bounds that time.
- A restart reads every entry that has an open leg. That is about 4 s of log, and up to 15 s while settlement is down. It only decodes them.
- Some bulk work remains on the loop, all of it in memory: a byte for each open promise at every checkpoint, marking the senders of a whole
  missed block, and deciding up to 4 MiB of entries that were placed anew together.
