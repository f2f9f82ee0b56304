// Package raftlog is a replicated log on etcd's raft, for sequencers and for settlement. It adds what Raft leaves
// to its user, and one thing that Raft assumes away: a disk may come back empty, old or damaged.
//
// Invariants:
//   - A Machine sees an entry only after a majority has fsynced it.
//   - Every start is suspect. A suspect replica's vote and acknowledgements count for nothing until it holds an
//     entry that the others committed after it started. The exception is an election that every replica joins,
//     which can only be won by the best log. See trust.go.
//   - Clocks decide when things happen, never what is committed.
//   - The replica's goroutine never touches the disk.
//
// A Replica is pure: time, randomness, the disk and the network are its inputs. Open gives it real ones.
//
// # Departures from etcd raft's documented contract
//
// Each of these relies on how raft behaves, beyond what it documents. Each has a test of the same number in
// contract_test.go, which uses raft alone and fails if a new version behaves otherwise.
//
//  1. Raft is told that entries are stored before they are durable (persist.go). Only acknowledgements and votes wait for
//     the fsync. So a leader can apply an entry that both followers hold, while its own disk is slow. This relies on raft
//     counting the leader toward a quorum only by the MsgAppResp that the leader sends itself.
//  2. A replica keeps its id even if it has lost its disk. So a leader removes a restarted follower and adds it again, with
//     no entry in the log (trust.go). That is the only way to make raft forget what the follower had acknowledged. It relies
//     on the quorum staying a majority of all members, and on the follower's progress starting from nothing.
//  3. A leader sends MsgApp with entries that raft no longer sees, to a follower that raft wants to send a snapshot
//     (catchup.go). It relies on raft counting that follower's acknowledgements, and resuming when they reach its own log.
//  4. A follower gives raft a MsgSnap whose index is that of the checkpoint that it fetched, and not the one that the leader
//     named (checkpoint.go). It relies on the leader accepting the acknowledgement of any index.
//  5. An operator's override raises the term with a MsgAppResp that the replica sends itself (trust.go). It relies on raft
//     adopting the higher term of any such message.
//  6. Only leaders call Tick. Followers keep their own timer, and call ForgetLeader and Campaign (election.go). It relies on
//     a follower that is never ticked granting a pre-vote exactly when it has forgotten its leader.
//  7. Votes of suspect replicas are held back, and given to raft together with all the others (trust.go). It relies on raft
//     ignoring a vote that it has counted already, and on a candidate's own vote being a message like the others.
//  8. The commit index is never stored, so a restart takes it back to the checkpoint (store.go). It relies on raft
//     accepting a log that goes beyond that index, and learning the index again from a leader.
//  9. A leader reports each MsgSnap as failed when it sends it, since it is only an invitation to fetch a checkpoint
//     (messages.go). It relies on raft asking for another after each answer to a heartbeat, and not before.
//  10. A replica refuses a suspect candidate with a MsgPreVoteResp that raft did not make (trust.go). It relies on the
//     candidate adopting the higher term of that refusal, whether it asked for a pre-vote or for a vote.
//  11. There is no Bootstrap and no first snapshot: the Storage names the members, and its log begins at index 1 (store.go).
//     It relies on raft electing a leader from empty logs, and on raft's own entries being plain and empty.
//  12. Propose lets its caller reuse the data at once (replica.go). It relies on raft copying a proposal.
//  13. A busy leader sends heartbeats that raft did not make, and that name no commit index (election.go). It relies on a
//     follower keeping its own index, and on the leader accepting answers to heartbeats that it does not know of.
package raftlog
