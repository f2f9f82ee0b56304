# Recovery from suspect disks

Every replica that starts is *suspect*, because its disk may have lost data. A filter in front of Raft keeps a suspect
replica's votes and acknowledgements from counting until the other replicas have brought it up to date, and the replica
is then *trusted*. This decision still holds.

## The problem

Raft is safe only if each replica remembers its votes and acknowledgements. A disk that was emptied, rolled back or
truncated by damage has forgotten some of them, and the replica cannot detect a rollback by looking at its own disk.
Such a replica can help to elect a leader that lacks a signed promise, and that leader then promises the same position
again. etcd's raft also panics when a leader announces a commit index beyond the end of the replica's log.

## The options

Only the last option was built. We rejected the others on paper.

| option | why not, or why |
| --- | --- |
| Trust a disk whose checksums hold | cannot see a rollback |
| Rejoin as a learner under a fresh raft id (the plan) | three configuration changes for every restart, each of which can be caught by a failover; and after a power cut nobody can commit one, so a second protocol is needed anyway |
| Catch up outside raft, by streaming from a peer | a second way to replicate the log |
| **Fixed ids, and a filter in front of raft** | about 200 lines, and one mechanism for both cases |

## How it works

Each start of a replica has a random number, its *incarnation*. The leader ignores a new incarnation until the *other*
replicas have committed an entry that names it. That entry is the *recovery barrier*. The restarted replica does not
vote until the barrier is on its own disk. When too few replicas are trusted to form a majority, the same filter holds
back the votes of suspect replicas until every replica has voted for the same candidate. The argument for safety is in
`internal/platform/raftlog/trust.go`.

## What we got wrong at first, on paper or in the simulation

- We meant to store the commit index, so that a restarted replica could apply its log before it met a leader. But raft
  does not check entries that it believes to be committed. A replica whose disk came from an abandoned history would
  therefore acknowledge a log that it does not hold. Now a replica believes nothing after its checkpoint until a leader
  confirms it.
- A suspect candidate can win a term for a second time, if it won that term before its disk forgot. So a voter refuses a
  suspect candidate that asks for the voter's current term.
- A recovery barrier can be compacted into a checkpoint, so that the replica fetches the checkpoint and never sees the
  barrier. The leader then proposes another barrier.
- Before catching up was rate-limited, a replica that was catching up stalled the leader for 1.7 s. See
  [bugs.md](bugs.md).

## What it costs in availability

Plain Raft would carry on in both of the following cases, and Keelhaul waits:

1. A second sequencer fails before a restarted one is trusted. To be trusted, a replica needs only to hold the log and
   not to have replayed it, so this period is short. It was 0.7 s after a 3 s power loss at 40,000 requests a second, on
   separate machines.
2. A majority of the replicas restarts, and one replica stays away. Service waits for that replica, or for an operator's
   [override](override.md). An empty replacement machine is enough if the other replicas hold every promise.

After all three sequencers lost power at that load, the gap in service was 6.6 s. Of that, 2.3 s passed until the
restart, 2.5 s went on loading a checkpoint, 0.3 s on the election and 1.4 s on applying the rest of the log. 226
promises had been committed but not delivered to their chains, and their penalties were paid.
