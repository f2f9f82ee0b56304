# The replication engine, and why it is not a committee

The sequencers replicate their log with etcd's Raft library, embedded in the process, on top of our own storage and
timers. Replication makes promises durable, but it gives the standbys no say in what is promised. This decision still
holds.

## The problem

A receipt may be signed only when its promise will survive the loss of the signer. That rule puts one replicated fsync
on the hot path of every request, inside a latency budget of 15 ms. In addition, a successor to a failed leader has to
be serving within a fraction of a slot.

## The options

These figures come from measurements made while planning, not from this code. Three processes shared one disk and
replicated 40,000 log records of 400 bytes a second, with no other work. Each engine had three runs of 20 s.

| engine | p99, ms | writes resume after the leader is killed |
| --- | --- | --- |
| `go.etcd.io/raft/v3`, embedded, on an append-only file | 2.9, 3.3, 4.9 | not measured |
| `hashicorp/raft` with BoltDB | 5.3, 8.0, 9.8 | not measured |
| etcd server | 10.1, 14.7, 15.5 | 0.25 to 0.27 s |
| NATS JetStream, sync always | 21.0, 30.2, 32.4 | 4.1 to 6.7 s |

## The choice: etcd's raft, embedded

This library was the fastest. It also does no I/O of its own, so a simulation can drive it, and we decide which steps
wait for the disk. Three parts are our own, and are in `internal/platform/raftlog`:

- *Storage.* Raft sees a new entry as part of the log at once, and only votes and acknowledgements wait for the fsync.
  With the library's own asynchronous writes, a replica applies an entry only after its local fsync, so a slow disk at
  the leader delays everything. With our storage, any two of the three disks are enough.
- *Timers.* Raft draws its election timeout between one and two times the configured value, from a random source that
  cannot be seeded. So we tick raft only on the leader, and followers campaign one after another in a fixed order. See
  [cutoff.md](cutoff.md).
- *Suspect disks.* A replica that has restarted is not trusted to remember its votes. See
  [suspect-disks.md](suspect-disks.md).

The log file is our own too (`internal/platform/disk`). etcd's write-ahead log cannot read an entry by its index. With
it, the whole log since the last checkpoint would have to stay in memory, which is 2 GB here.

## Why this is not a committee

There is one operator, one escrow and one order. The leader alone chooses what enters the log, in what order, and which
blocks are open. A standby stores each entry and recomputes what follows from it. The standby has no opinion and cannot
refuse, and no receipt carries a standby's signature or a quorum certificate. Raft's votes only choose which *machine*
acts for the operator. Users are protected from the operator by the collateral and the oracle. They are not protected by
the replicas, which could all lie together.
