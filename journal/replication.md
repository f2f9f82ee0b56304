# The replication engine, and why it is no committee

**Problem.** A receipt may be signed only when its promise will survive the signer. That puts one replicated fsync on
the way of every request, inside a budget of 15 ms, and a successor has to be serving within a fraction of a slot.

**Options.** These figures come from the measurements made while planning, not from this code: three processes on one
disk, 40,000 records of 400 bytes a second, replication alone, three runs of 20 s.

| engine | p99, ms | writes resume after the leader is killed |
| --- | --- | --- |
| `go.etcd.io/raft/v3`, embedded, on an append-only file | 2.9, 3.3, 4.9 | not measured |
| `hashicorp/raft` with BoltDB | 5.3, 8.0, 9.8 | not measured |
| etcd server | 10.1, 14.7, 15.5 | 0.25 to 0.27 s |
| NATS JetStream, sync always | 21.0, 30.2, 32.4 | 4.1 to 6.7 s |

**Choice: etcd's raft, embedded.** It was fastest, and it does no I/O, so a simulation can drive it and we decide what
waits for the disk. Three things are ours (`internal/platform/raftlog`):

- *Storage.* Entries enter raft's view of the log at once, and only votes and acknowledgements wait for the fsync. As
  shipped, asynchronous writes apply an entry only after the local fsync, which makes the leader's disk a single point
  of delay. Here any two of three disks will do.
- *Timers.* Raft draws its timeout between one and two times the setting, from a source that cannot be seeded. We tick
  it only on the leader; followers take turns. See [cutoff.md](cutoff.md).
- *Suspect disks.* See [suspect-disks.md](suspect-disks.md).

The log file is ours too (`internal/platform/disk`). etcd's WAL cannot read an entry by its index, so it would need the whole
log since the checkpoint in memory, which is 2 GB here.

**Why this is no committee.** There is one operator, one escrow and one order. The leader alone chooses what enters the
log, in what order, and which blocks are open. A standby stores the entry and recomputes what follows from it; it has
no opinion, cannot refuse, and no receipt carries its signature or a quorum certificate. Raft's votes choose which
*machine* speaks for the operator. Users are protected from the operator by collateral and the oracle, not by the
replicas, who could all lie together.
