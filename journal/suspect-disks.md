# Recovery from suspect disks

**Problem.** Raft is safe only if a replica remembers its votes and acknowledgements. A disk that was emptied, rolled
back or cut short by damage has forgotten some, and a rolled-back one looks perfect from inside. Such a replica can
elect a leader that lacks a signed promise, whose position is then given away again. etcd's raft also panics when a
leader tells it of a commit beyond its log.

**Options.** Only the last was built; the others fell on paper.

| option | why not, or why |
| --- | --- |
| Trust a disk whose checksums hold | cannot see a rollback |
| Rejoin as a learner under a fresh raft id (the plan) | three configuration changes for every restart, each of which can be caught by a failover; and after a power cut nobody can commit one, so a second protocol is needed anyway |
| Catch up outside raft, by streaming from a peer | a second way to replicate the log |
| **Fixed ids, and a filter in front of raft** | about 200 lines, and one mechanism for both cases |

Each start has a random boot number. The leader ignores a new boot until the *other* replicas have committed an entry
that holds it, and the replica does not vote until that entry is on its disk. When too few are trusted, the same filter
holds back suspect votes until every replica has voted alike. The argument is in `internal/platform/raftlog/trust.go`.

**Things that we got wrong at first, on paper or in the simulation.**

- We meant to store the commit index, so that a restart could apply its log before meeting a leader. But raft does not
  check entries that it believes committed, so a disk from an abandoned history would acknowledge a log that it does not
  hold. Now nothing after the checkpoint is believed until a leader confirms it.
- A suspect candidate can win, a second time, a term that it won before it forgot. Voters refuse it their current term.
- A marker can vanish inside a checkpoint, which the replica then fetches instead. The leader proposes another.
- Unpaced, a replica that caught up stopped the leader for 1.7 s; see [bugs.md](bugs.md).

**What it costs in availability.** Plain Raft would carry on in both of these cases, and we wait:

1. A second sequencer fails before a restarted one is trusted. Trust needs the log only, not its replay, so the window
   is short: 0.7 s after a 3 s power loss at 40,000 requests a second, on separate machines.
2. A majority restarts, and one replica stays away. Service waits for it, or for an operator's
   [override](override.md). An empty replacement machine is enough if the others hold every promise.

After a power loss of all three at that load, the gap was 6.6 s: 2.3 s until the restart, 2.5 s to load a checkpoint,
0.3 s to elect and 1.4 s to apply the rest of the log. 226 promises had been committed but not delivered, and were paid.
