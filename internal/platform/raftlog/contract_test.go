package raftlog

import (
	"io"
	"log"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// These tests check the behavior that the departures in doc.go rely on. They run raft with a Replica's settings, but
// with none of a Replica's code. If a test fails after an upgrade of raft, the departure with the same number is no
// longer safe.

// A bareStorage is raft's own MemoryStorage, but names the three members from the start.
type bareStorage struct{ *raft.MemoryStorage }

func threeMembers() *pb.ConfState { return &pb.ConfState{Voters: []uint64{1, 2, 3}} }

func (s bareStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hardState, _, err := s.MemoryStorage.InitialState()
	return hardState, threeMembers(), err
}

// A bareNode is raft without a Replica. As in a Replica, raft is told at once that its writes are stored.
type bareNode struct {
	*raft.RawNode
	storage bareStorage
	applied uint64

	stalled     bool          // stalled keeps the node's disk from finishing any fsync.
	unsynced    []*pb.Message // unsynced are the responses that wait for the fsync.
	partitioned bool          // partitioned makes the network lose the messages to this node.
}

// A bareCluster is three bare raft nodes and the network between them.
type bareCluster struct {
	t        *testing.T
	nodes    [4]*bareNode // nodes is indexed by raft ID.
	inFlight []*pb.Message
	lost     []*pb.Message
}

func newBareCluster(t *testing.T) *bareCluster {
	c := &bareCluster{t: t}
	for id := uint64(1); id <= 3; id++ {
		c.start(id, raft.NewMemoryStorage())
	}
	return c
}

// newLedCluster returns a cluster that node 1 leads in term 1, with entry 1 applied everywhere.
func newLedCluster(t *testing.T) (c *bareCluster, leader *bareNode) {
	c = newBareCluster(t)
	c.must(c.nodes[1].Campaign())
	c.settle()
	c.wantApplied(1, 1, 1)
	return c, c.nodes[1]
}

func (c *bareCluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *bareCluster) start(id uint64, storage *raft.MemoryStorage) {
	n := &bareNode{storage: bareStorage{storage}}
	config := raftConfig(id, n.storage)
	config.Logger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}
	var err error
	n.RawNode, err = raft.NewRawNode(config)
	c.must(err)
	c.nodes[id] = n
}

func (c *bareCluster) drain(n *bareNode) {
	for n.HasReady() {
		for _, m := range n.Ready().Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				c.persist(n, m)
			case raft.LocalApplyThread:
				n.applied = m.Entries[len(m.Entries)-1].GetIndex()
				c.must(n.Step(m.Responses[0]))
			case placeholderID:
			default:
				c.inFlight = append(c.inFlight, m)
			}
		}
	}
	if !n.stalled {
		c.inFlight = append(c.inFlight, n.unsynced...)
		n.unsynced = nil
	}
}

func (c *bareCluster) persist(n *bareNode, m *pb.Message) {
	if m.Term != nil {
		c.must(n.storage.SetHardState(&pb.HardState{Term: m.Term, Vote: m.Vote}))
	}
	if m.Snapshot != nil {
		c.must(n.storage.ApplySnapshot(m.Snapshot))
		n.applied = m.Snapshot.GetMetadata().GetIndex()
	}
	c.must(n.storage.Append(m.Entries))
	for _, response := range m.Responses {
		if response.GetType() == pb.MsgStorageAppendResp {
			c.must(n.Step(response))
		} else {
			n.unsynced = append(n.unsynced, response)
		}
	}
}

// settle delivers messages until none is left.
func (c *bareCluster) settle() {
	for {
		for _, n := range c.nodes[1:] {
			c.drain(n)
		}
		if len(c.inFlight) == 0 {
			return
		}
		m := c.inFlight[0]
		c.inFlight = c.inFlight[1:]
		if to := c.nodes[m.GetTo()]; to.partitioned {
			c.lost = append(c.lost, m)
		} else {
			c.must(to.Step(m))
		}
	}
}

// deliver passes one message to its recipient, even if the recipient is partitioned.
func (c *bareCluster) deliver(m *pb.Message) {
	c.must(c.nodes[m.GetTo()].Step(m))
	c.settle()
}

// takeLost returns the lost messages of one kind, and clears the list of lost messages.
func (c *bareCluster) takeLost(kind pb.MessageType) []*pb.Message {
	lost := slices.DeleteFunc(c.lost, func(m *pb.Message) bool { return m.GetType() != kind })
	c.lost = nil
	return lost
}

func (c *bareCluster) propose(count int) {
	for range count {
		c.must(c.nodes[1].Propose([]byte("data")))
		c.settle()
	}
}

func (c *bareCluster) heartbeat() {
	c.nodes[1].Tick()
	c.settle()
}

func (c *bareCluster) wantApplied(want ...uint64) {
	c.t.Helper()
	got := []uint64{c.nodes[1].applied, c.nodes[2].applied, c.nodes[3].applied}
	if !slices.Equal(got, want) {
		c.t.Fatalf("the nodes have applied %v, want %v", got, want)
	}
}

func (c *bareCluster) wantProgress(id uint64, state tracker.StateType, match uint64) {
	c.t.Helper()
	if got := c.nodes[1].Status().Progress[id]; got.State != state || got.Match != match {
		c.t.Fatalf("the progress of node %d is %v, want %v with match=%d", id, &got, state, match)
	}
}

func (c *bareCluster) wantState(id uint64, state raft.StateType, term uint64) {
	c.t.Helper()
	if got := c.nodes[id].BasicStatus(); got.RaftState != state || got.GetTerm() != term {
		c.t.Fatalf("node %d is in %v and term %d, want %v and term %d", id, got.RaftState, got.GetTerm(), state, term)
	}
}

// answerHeartbeat gives the leader a heartbeat response from node 3, which is partitioned.
func (c *bareCluster) answerHeartbeat() {
	c.deliver(&pb.Message{
		Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(uint64(1)),
	})
}

// newClusterWithLaggard returns a cluster whose leader has entries up to 10, and has dropped those up to 6. Node 3 has
// only entry 1 and is partitioned, and raft has just asked to send it a snapshot.
func newClusterWithLaggard(t *testing.T) (c *bareCluster, dropped []*pb.Entry, snapshot *pb.Message) {
	c, leader := newLedCluster(t)
	c.nodes[3].partitioned = true
	c.propose(9)
	dropped, err := leader.storage.Entries(2, 7, messageBytes)
	c.must(err)
	_, err = leader.storage.CreateSnapshot(6, threeMembers(), nil)
	c.must(err)
	c.must(leader.storage.Compact(6))
	leader.ReportUnreachable(3)
	c.answerHeartbeat()
	snapshots := c.takeLost(pb.MsgSnap)
	if len(snapshots) != 1 {
		t.Fatalf("raft asked for %d snapshots, want one", len(snapshots))
	}
	return c, dropped, snapshots[0]
}

func TestDeparture1ALeaderCountsItselfOnlyByItsOwnAcknowledgement(t *testing.T) {
	c, leader := newLedCluster(t)
	leader.stalled, c.nodes[3].stalled = true, true
	c.propose(1)
	c.wantApplied(1, 1, 1) // All three have been told that entry 2 is stored, but only node 2 has synced it.

	c.nodes[3].stalled = false
	c.settle()
	c.wantApplied(2, 2, 2) // The leader applies what its own disk lacks.

	c.nodes[3].stalled = true
	c.propose(1)
	c.wantApplied(2, 2, 2)
	leader.stalled = false
	c.settle()
	c.wantApplied(3, 3, 3)
}

func TestDeparture2RemovingAndAddingAFollowerForgetsItsProgressAndKeepsTheQuorum(t *testing.T) {
	c, leader := newLedCluster(t)
	leader.stalled, c.nodes[2].partitioned = true, true
	c.propose(1)
	c.wantProgress(3, tracker.StateReplicate, 2)

	c.start(3, raft.NewMemoryStorage()) // Node 3 comes back with an empty disk.
	c.nodes[3].partitioned = true
	forgetProgress(leader.RawNode, threeMembers(), 3)
	leader.stalled = false
	c.settle()
	c.wantProgress(3, tracker.StateProbe, 0)
	c.wantApplied(1, 1, 0) // The forgotten acknowledgement does not count.

	c.nodes[3].partitioned = false
	c.heartbeat()
	c.wantApplied(2, 1, 2) // Node 3 votes again, and the log has no further entry.
	c.wantState(1, raft.StateLeader, 1)
}

func TestDeparture2APlaceholderKeepsTheQuorumOfAnEvenNumberOfVoters(t *testing.T) {
	c, leader := newLedCluster(t)
	two := leader.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(3))})
	c.nodes[2].partitioned = true
	c.propose(1)
	forgetProgress(leader.RawNode, two, 2)
	c.settle()
	c.wantApplied(1, 1, 1)

	leader.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(2))})
	c.settle()
	c.wantApplied(2, 1, 1) // Without the placeholder, the leader commits alone.
}

func TestDeparture3AFollowerThatAwaitsASnapshotMayGetEntriesInstead(t *testing.T) {
	c, dropped, _ := newClusterWithLaggard(t)
	c.nodes[3].partitioned = false
	send := func(entries []*pb.Entry) {
		c.deliver(&pb.Message{
			Type: pb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(3)), Term: new(uint64(1)),
			Index: new(entries[0].GetIndex() - 1), LogTerm: new(uint64(1)), Entries: entries, Commit: new(uint64(10)),
		})
	}
	send(dropped[:2])
	c.heartbeat()
	c.wantProgress(3, tracker.StateSnapshot, 3)
	c.wantApplied(10, 10, 3)
	send(dropped[2:])
	c.wantProgress(3, tracker.StateReplicate, 10)
	c.wantApplied(10, 10, 10)
}

func TestDeparture4AFollowerMayRestoreAnotherSnapshotThanTheLeaderNamed(t *testing.T) {
	for _, want := range []struct {
		restored, match uint64
		state           tracker.StateType
	}{{3, 3, tracker.StateSnapshot}, {8, 10, tracker.StateReplicate}} {
		c, _, m := newClusterWithLaggard(t)
		c.nodes[3].partitioned = false
		m.Snapshot.Metadata.Index = &want.restored
		c.deliver(m)
		c.wantProgress(3, want.state, want.match)
		c.wantApplied(10, 10, want.match)
	}
}

func TestDeparture5AnAcknowledgementToItselfRaisesAnyNodesTerm(t *testing.T) {
	c, _ := newLedCluster(t)
	c.nodes[2].partitioned = true
	c.must(c.nodes[3].Campaign())
	c.settle()
	c.wantState(3, raft.StatePreCandidate, 1)
	for id := uint64(1); id <= 3; id++ { // The nodes are a leader, a follower and a candidate.
		c.deliver(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &id, To: &id, Term: new(uint64(7))})
		c.wantState(id, raft.StateFollower, 7)
		if stored, _, _ := c.nodes[id].storage.InitialState(); stored.GetTerm() != 7 || stored.GetVote() != raft.None {
			t.Fatalf("node %d has stored %v, want term 7 and no vote", id, stored)
		}
	}
}

func TestDeparture6AFollowerThatIsNeverTickedVotesOnceItForgetsItsLeader(t *testing.T) {
	c, leader := newLedCluster(t)
	leader.partitioned = true
	c.must(c.nodes[2].Campaign())
	c.settle()
	c.wantState(2, raft.StatePreCandidate, 1)

	c.must(c.nodes[3].ForgetLeader())
	c.must(c.nodes[2].Campaign()) // A second campaign starts without a tick, too.
	c.settle()
	c.wantState(2, raft.StateLeader, 2)
}

func TestDeparture6ALeaderThatIsNeverTickedTakesTheMessagesOfItsTimers(t *testing.T) {
	c, leader := newLedCluster(t)
	step := func(kind pb.MessageType) {
		c.must(leader.Step(&pb.Message{Type: &kind, From: new(raft.LocalAppendThread)}))
	}
	c.nodes[2].partitioned = true
	step(pb.MsgBeat)
	c.settle()
	if sent := len(c.takeLost(pb.MsgHeartbeat)); sent != 1 {
		t.Fatalf("a follower was sent %d heartbeats", sent)
	}

	leader.TransferLeader(2)
	leader.TransferLeader(1)
	c.must(leader.Propose([]byte("Raft takes no proposal during a transfer.")))

	step(pb.MsgCheckQuorum)
	step(pb.MsgCheckQuorum)
	c.wantState(1, raft.StateFollower, 1)
}

func TestDeparture7AVoteCountsOnceAndMayComeLate(t *testing.T) {
	c := newBareCluster(t)
	candidate := c.nodes[1]
	candidate.partitioned = true
	c.must(candidate.Campaign())
	c.settle()
	for _, round := range []struct {
		kind          pb.MessageType
		before, after raft.StateType
		termBefore    uint64
	}{
		{pb.MsgPreVoteResp, raft.StatePreCandidate, raft.StateCandidate, 0},
		{pb.MsgVoteResp, raft.StateCandidate, raft.StateLeader, 1},
	} {
		votes := c.takeLost(round.kind)
		if len(votes) != 3 {
			t.Fatalf("there are %d of %v, want three: the candidate's own must be a message too",
				len(votes), round.kind)
		}
		peers := slices.IndexFunc(votes, func(m *pb.Message) bool { return m.GetFrom() != 1 })
		c.deliver(votes[peers])
		c.deliver(votes[peers])
		c.wantState(1, round.before, round.termBefore)
		for _, vote := range votes { // The last comes after the round is won, and must not count for the next.
			c.deliver(vote)
		}
		c.wantState(1, round.after, 1)
	}
}

func TestDeparture8ANodeThatForgetsItsCommitIndexLearnsItAgain(t *testing.T) {
	c, _ := newLedCluster(t)
	c.propose(2)
	for id := uint64(1); id <= 3; id++ {
		c.start(id, c.nodes[id].storage.MemoryStorage)
	}
	c.settle()
	c.wantApplied(0, 0, 0)
	c.must(c.nodes[2].Campaign())
	c.settle()
	c.wantState(2, raft.StateLeader, 2)
	c.wantApplied(4, 4, 4)
}

func TestDeparture9ASnapshotThatIsReportedFailedIsRepeatedOncePerHeartbeat(t *testing.T) {
	c, _, _ := newClusterWithLaggard(t)
	for range 3 {
		c.nodes[1].ReportSnapshot(3, raft.SnapshotFailure)
		c.propose(1)
		if early := len(c.takeLost(pb.MsgSnap)); early > 0 {
			t.Fatalf("raft asked for %d snapshots before the follower answered a heartbeat", early)
		}
		c.answerHeartbeat()
		if repeated := len(c.takeLost(pb.MsgSnap)); repeated != 1 {
			t.Fatalf("raft asked for %d snapshots after the follower answered a heartbeat, want one", repeated)
		}
	}
}

func TestDeparture10ARefusedPreVoteMovesACandidateToTheTermOfTheRefusal(t *testing.T) {
	for _, state := range []raft.StateType{raft.StatePreCandidate, raft.StateCandidate} {
		c := newBareCluster(t)
		candidate := c.nodes[1]
		candidate.partitioned = true
		c.must(candidate.Campaign())
		c.settle()
		if state == raft.StateCandidate {
			for _, vote := range c.takeLost(pb.MsgPreVoteResp) {
				c.deliver(vote)
			}
		}
		c.wantState(1, state, candidate.BasicStatus().GetTerm())
		c.deliver(&pb.Message{
			Type: pb.MsgPreVoteResp.Enum(), From: new(uint64(2)), To: new(uint64(1)),
			Term: new(uint64(5)), Reject: new(true),
		})
		c.wantState(1, raft.StateFollower, 5)
	}
}

func TestDeparture11AnEmptyLogWhoseStorageNamesTheMembersNeedsNoBootstrap(t *testing.T) {
	c, _ := newLedCluster(t)
	entries, err := c.nodes[3].storage.Entries(1, 2, messageBytes)
	c.must(err)
	if first := entries[0]; first.GetType() != pb.EntryNormal || len(first.Data) > 0 {
		t.Fatalf("the log begins with %v, want the leader's empty entry", first)
	}
}

func TestDeparture12RaftCopiesAProposal(t *testing.T) {
	c, leader := newLedCluster(t)
	data := []byte("proposed")
	c.must(leader.Propose(data))
	clear(data)
	c.settle()
	entries, err := c.nodes[2].storage.Entries(2, 3, messageBytes)
	c.must(err)
	if string(entries[0].Data) != "proposed" {
		t.Fatalf("the log holds %q", entries[0].Data)
	}
}

func TestDeparture13AHeartbeatWithoutACommitIndexOnlyConfirmsTheLeader(t *testing.T) {
	c, _ := newLedCluster(t)
	follower := c.nodes[2]
	c.must(follower.ForgetLeader())
	c.deliver(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(1))})
	if s := follower.BasicStatus(); s.Lead != 1 || s.GetCommit() != 1 {
		t.Fatalf("the follower has leader %d and commit index %d, want 1 and 1", s.Lead, s.GetCommit())
	}
	c.wantState(1, raft.StateLeader, 1)
	c.wantProgress(2, tracker.StateReplicate, 1)
}

func TestDeparture14AReplicaVotesForAndFollowsOneThatItsConfigurationLacks(t *testing.T) {
	c := newBareCluster(t)
	c.nodes[1].ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(3))})
	c.nodes[2].ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(1))})
	c.nodes[2].ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(2))})
	c.must(c.nodes[1].Campaign())
	c.settle()
	c.wantApplied(1, 1, 0)
}

func TestDeparture15AFollowerTakesTheCommitIndexOfAHeartbeatAndRepeatsItsContext(t *testing.T) {
	c, leader := newLedCluster(t)
	leader.partitioned = true
	c.propose(1)
	c.deliver(&pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(1)),
		Commit: new(uint64(2)), Context: ownHeartbeat,
	})
	c.wantApplied(1, 2, 1)
	if responses := c.takeLost(pb.MsgHeartbeatResp); len(responses) != 1 || len(responses[0].Context) == 0 {
		t.Fatalf("the follower has responded with %v", responses)
	}
}
