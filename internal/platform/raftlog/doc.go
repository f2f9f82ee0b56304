// Package raftlog is a replicated log built on etcd's raft library. The sequencers use it, and so do the settlement
// nodes. The package adds what the library leaves to its user: storage, timers and the transfer of checkpoints. It also
// handles a fault that Raft assumes away: after a restart, a disk may be empty, out of date or damaged.
//
// A [Replica] is deterministic: time, randomness, the disk and the network are its inputs. [Start] connects a Replica to
// real ones, and internal/testing/sim connects it to simulated ones.
//
// # Invariants
//
//   - A [StateMachine] sees an entry only after a majority of the voters has fsynced the entry.
//   - After a start, a replica's votes and acknowledgements do not count until it holds an entry that the other replicas
//     committed after that start. trust.go has the argument. The exceptions are an election by a majority whose anchors
//     show that it has forgotten nothing, and one in which every replica votes for the same candidate.
//   - No vote or acknowledgement leaves before both the log and the anchor have what it speaks of.
//   - Only an entry of the log changes who votes. members.go has the rules, and package model checks them.
//   - Clocks decide when things happen, but never what is committed.
//   - The replica's goroutine never touches the disk.
//
// # Packages and files
//
// Three packages know nothing of a Replica. Package storage has the entries' format, the log in memory, the files and
// the anchor. Package voting says whose vote counts, and the packages in model search its states.
// Package leadership says when to campaign and to make way.
//
// A state machine steers elections with one [Advice]. It reads [Position], [Trust], [Timing] and [Contact] as values.
//
// Read this package's files in this order:
//
//   - replica.go defines Replica and its two interfaces, StateMachine and Host, and has the loop that drives raft.
//   - messages.go receives and sends messages, each in an envelope that carries the sender's status. peers.go keeps that.
//   - persist.go queues writes, and holds back votes and acknowledgements until those writes are durable.
//   - trust.go has the recovery barriers, by which a restarted replica comes to count toward a quorum again.
//   - anchor.go keeps the notes by which a start can be intact, and firstcommit.go completes a unanimous election.
//   - votes.go, nonvoters.go and holders.go apply package voting, and advice.go takes the state machine's part.
//   - members.go keeps the list of replicas, listchanges.go changes it, and listrequests.go takes the operator's orders.
//   - tick.go applies package leadership, handover.go transfers the lead, and readiness.go says who could take it.
//   - learncommit.go lets a state machine tell a follower of a commit.
//   - catchup.go sends a lagging follower the entries that the leader has only on disk.
//   - checkpoint.go schedules the replica's checkpoints, and fetches a peer's when entries are not enough.
//   - nodehost.go is the Host of a real node, and logger.go passes raft's log lines to that node's logger.
//
// # Departures from etcd raft's documented contract
//
// Each departure relies on behavior that raft does not document. For each, contract_test.go has a test with the same
// number, which uses raft alone and fails if a new version of raft behaves differently.
//
// The list uses these facts about the library. MsgApp is Raft's AppendEntries, MsgAppResp is its acknowledgement, and
// MsgSnap is InstallSnapshot. A leader's raft keeps a progress for each follower, which says how much of the log the
// follower has. If the follower needs entries that raft cannot see, raft produces one MsgSnap, and pauses replication
// to that follower until the follower acknowledges enough or the MsgSnap is reported as delivered or failed. Before a
// real election, a candidate asks for pre-votes, which change nobody's term.
//
//  1. Raft is told that entries are stored before they are durable (persist.go). Only acknowledgements and votes wait
//     for the fsync. So a leader whose own disk is slow can apply an entry that both followers hold. This relies on
//     raft counting the leader toward a quorum only by the MsgAppResp that the leader sends itself.
//  2. A replica keeps its ID even if it has lost its disk. So a leader removes a restarted follower and adds it again,
//     with no entry in the log, while a placeholder holds its seat (members.go). There is no other way to make raft
//     forget what the follower had acknowledged. This relies on the quorum being a majority of the voters at each step,
//     and on the follower's progress starting from nothing.
//  3. When raft wants to send a follower a snapshot, the leader may instead read the missing entries from its disk, and
//     send them in MsgApp messages that raft did not make (catchup.go). This relies on raft counting that follower's
//     acknowledgements, and on raft resuming replication when they reach the entries in memory.
//  4. A follower fetches a peer's newest checkpoint, which may end at another index than the leader's MsgSnap named.
//     The follower rewrites the MsgSnap to that index before raft sees it, so raft acknowledges that index
//     (checkpoint.go). This relies on the leader accepting the acknowledgement of any index.
//  5. advanceTerm raises the term with a MsgAppResp that the replica sends itself (votes.go). This relies on
//     raft taking the higher term of any such message.
//  6. Nobody calls Tick. Followers keep their own timer, and call ForgetLeader and Campaign. A leader gives raft the
//     MsgBeat and MsgCheckQuorum that its timers would have made, and ends a transfer by one to itself (tick.go).
//     This relies on a follower granting a pre-vote exactly when it has forgotten its leader, on raft taking those
//     messages from a local thread, and on two checks in a row ending a term.
//  7. The votes of replicas that are not trusted are held back, and given to raft together with the other votes
//     (votes.go). So are the first acknowledgements after a unanimous election (firstcommit.go). This relies on raft
//     ignoring a vote that it has counted already, and on a replica's own responses being messages like the others.
//  8. The commit index is never stored, so a restart takes it back to the checkpoint (storage.Memory). This relies on raft
//     accepting a log that goes beyond the commit index, and learning the index again from a leader.
//  9. A MsgSnap carries no state, and only asks the follower to fetch a checkpoint. The leader reports each MsgSnap to
//     raft as failed at once, so that raft repeats the request until the follower has the checkpoint (messages.go).
//     This relies on raft producing another MsgSnap after each response to a heartbeat, and not before.
//  10. A restarted candidate may have forgotten that it won a term, and must not win that term again. A replica that has
//     reached the term refuses the candidate with a MsgPreVoteResp that raft did not make (trust.go). This relies on
//     the candidate taking the higher term of that refusal, whether it asked for a pre-vote or for a vote.
//  11. There is no Bootstrap and no first snapshot: the Storage names the founders, and its log begins at index 1
//     (storage.Memory). This relies on raft electing a leader from empty logs, and on raft's own entries being plain and
//     empty.
//  12. Propose lets its caller reuse the data at once (replica.go). This relies on raft copying a proposal.
//  13. A busy leader sends heartbeats that raft did not make, and that name no commit index (tick.go). This relies
//     on a follower keeping its own commit index, and on the leader's raft accepting responses to heartbeats that it
//     did not send.
//  14. The log holds no ConfChange. A replica calls ApplyConfChange whenever the last list in its log changes, even
//     back, and numbers the replicas in its own way (members.go). This relies on raft obeying such a call at once, and
//     on a replica voting for and following one that its configuration lacks.
//  15. A follower whose state machine has heard of a commit gives raft a heartbeat in the leader's name, and drops the
//     response (learncommit.go). This relies on raft taking that commit index, and on the response repeating the context.
package raftlog
