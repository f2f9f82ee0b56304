package raftlog

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// A listGroup is real replicas with instant disks and links.
type listGroup struct {
	t                    *testing.T
	now                  time.Time
	founders, configured []string
	nodes                map[string]*listNode
	inFlight             []func()
	starts               uint64
}

type listNode struct {
	nullHost
	*Replica
	group   *listGroup
	entries []*pb.Entry
	isCut   bool
}

// listHost is a listNode's Host.
type listHost struct {
	*nullHost
	node *listNode
}

func (h listHost) Write(w storage.Write) {
	h.writes++
	if n := h.node; len(w.Entries) > 0 {
		n.entries = slices.Concat(n.entries[:w.Entries[0].GetIndex()-1], w.Entries)
	}
}

func (h listHost) Send(to string, message any) {
	n, g := h.node, h.node.group
	g.inFlight = append(g.inFlight, func() {
		if peer := g.nodes[to]; peer != nil && !peer.isCut && !n.isCut {
			peer.Receive(g.now, n.Self, message)
		}
	})
}

func newListGroup(t *testing.T, founders ...string) *listGroup {
	g := &listGroup{t: t, now: time.Unix(0, 0), founders: founders, configured: founders, nodes: map[string]*listNode{}}
	for _, name := range founders {
		g.start(name, nil)
	}
	return g
}

func (g *listGroup) start(name string, entries []*pb.Entry) {
	n := &listNode{group: g, entries: entries}
	c := testConfig(name, g.founders, 1<<30)
	g.starts++
	c.Seed, c.MemoryBytes = g.starts, 1<<20
	read := func(index uint64) (*pb.Entry, error) { return entries[index-1], nil }
	var err error
	n.Replica, err = New(g.now, c, storage.Stored{First: 1, Next: uint64(len(entries)) + 1, Read: read}, listHost{&n.nullHost, n}, &n.nullHost)
	if err != nil {
		g.t.Fatal(err)
	}
	n.setConfigured(g.configured)
	g.nodes[name] = n
}

// run lets time pass, and returns the replica that then leads, or nil.
func (g *listGroup) run(d time.Duration) (leader *listNode) {
	for end := g.now.Add(d); g.now.Before(end); g.now = g.now.Add(10 * time.Millisecond) {
		deliveries := g.inFlight
		g.inFlight, leader = nil, nil
		for _, deliver := range deliveries {
			deliver()
		}
		for _, name := range slices.Sorted(maps.Keys(g.nodes)) {
			n := g.nodes[name]
			writes := n.nullHost.writes
			n.nullHost.writes = 0
			n.Synced(g.now, writes)
			n.Tick(g.now)
			if n.Flush(g.now); n.isListSettled() && !n.isCut {
				leader = n
			}
		}
	}
	return leader
}

func (g *listGroup) leader() *listNode {
	g.t.Helper()
	leader := g.run(10 * time.Second)
	if leader == nil {
		g.t.Fatal("no replica leads")
	}
	return leader
}

func (g *listGroup) change(kind ChangeKind, name string) error {
	g.t.Helper()
	for range 5 {
		leader, c := g.leader(), Change{kind, name}
		if c.IsDoneIn(leader.List()) {
			return nil
		}
		if err := leader.changeList(c); err != nil {
			return err
		}
	}
	g.t.Fatal("the change does not end")
	return nil
}

func (g *listGroup) must(kind ChangeKind, name string) {
	g.t.Helper()
	if err := g.change(kind, name); err != nil {
		g.t.Fatal(err)
	}
}

func (g *listGroup) addLearner(name string) {
	g.configured = append(slices.Clip(g.configured), name)
	g.start(name, nil)
	g.must(AddLearner, name)
}

func (g *listGroup) add(name string) {
	g.addLearner(name)
	g.must(Promote, name)
}

func TestEveryFounderCanBeReplacedAndAnEmptyDiskStillCatchesUp(t *testing.T) {
	g := newListGroup(t, "a", "b", "c")
	for _, name := range []string{"d", "e", "f"} {
		g.add(name)
	}
	for _, name := range g.founders {
		g.must(Remove, name)
		delete(g.nodes, name)
	}
	g.start("d", nil)
	g.leader()
	for _, name := range []string{"d", "e"} { // The configuration still has the founders, which are not waited for.
		g.start(name, g.nodes[name].entries)
	}
	g.start("f", nil)
	g.leader()
	for name, n := range g.nodes {
		if !n.CaughtUp() || !slices.Equal(n.list.Voters, []string{"d", "e", "f"}) {
			t.Errorf("%s has the voters %v, and caught up is %v", name, n.list.Voters, n.CaughtUp())
		}
	}
}

func TestARestartOfOneOfFourVotersDoesNotLetTwoCommit(t *testing.T) {
	g := newListGroup(t, "a", "b", "c")
	g.add("d")
	leader := g.leader()
	silent, restarted := leader.Peers()[0], leader.Peers()[1]
	g.nodes[silent].isCut, g.nodes[restarted].isCut = true, true
	before := leader.Position().Applied
	leader.Propose([]byte("on two disks"))
	g.run(100 * time.Millisecond)
	g.start(restarted, g.nodes[restarted].entries)
	g.run(500 * time.Millisecond)
	if !leader.peer(leader.idOf(restarted)).suspect || leader.Position().Applied != before {
		t.Errorf("the leader has missed the restart, or has gone from entry %v to %v", before, leader.Position().Applied)
	}
}

func TestFoundersThatLoseTheirDisksElectNoneOfThemselvesOverALaterVoter(t *testing.T) {
	g := newListGroup(t, "a", "b", "c")
	g.add("d")
	committed := g.leader().Position().Applied
	g.nodes["d"].isCut = true
	for _, name := range g.founders {
		g.start(name, nil)
	}
	if leader := g.run(20 * time.Second); leader != nil {
		t.Fatal(leader.Self, "leads with an empty log")
	}
	g.nodes["d"].isCut = false
	if !g.leader().store.Holds(committed) {
		t.Error("the leader lacks a committed entry")
	}
}

func TestAnUncommittedRemovalDoesNotShutOutTheOnlyCompleteLog(t *testing.T) {
	g := newListGroup(t, "a", "b", "c")
	old := g.leader()
	leaving, other := old.Peers()[0], old.Peers()[1]
	old.isCut = true
	if err := old.changeList(Change{Remove, leaving}); err != nil {
		t.Fatal(err)
	}
	committed := g.leader().Position().Applied
	old.isCut, g.nodes[leaving].isCut = false, true
	g.start(other, nil)
	if leader := g.run(20 * time.Second); leader != nil {
		t.Fatal(leader.Self, "leads without the committed entry", committed)
	}
	g.nodes[leaving].isCut = false
	if leader := g.leader(); !leader.store.Holds(committed) || len(old.list.Voters) != 3 {
		t.Error("a committed entry is lost, or the removal is still obeyed")
	}
}

func TestATermThatOnlyALearnerRemembersIsNotUsedAgain(t *testing.T) {
	g := newListGroup(t, "a", "b", "c")
	g.addLearner("d")
	g.nodes["d"].isCut = true
	g.nodes["d"].advanceTerm(50)
	for _, name := range g.founders {
		g.start(name, g.nodes[name].entries)
	}
	g.nodes["d"].isCut = false
	if term := g.leader().Term(); term <= 50 {
		t.Error("the leader's term is", term)
	}
}

func TestAMistakenChangeIsRefusedWithItsReason(t *testing.T) {
	g := newListGroup(t, "a", "b", "c")
	refuses := func(kind ChangeKind, name, reason string) {
		t.Helper()
		before := g.leader().Position().Last
		if err := g.change(kind, name); err == nil || !strings.Contains(err.Error(), reason) || g.leader().Position().Last != before {
			t.Errorf("change %d of %s gives %v, or has changed the log", kind, name, err)
		}
	}
	refuses(Promote, "d", "no learner")
	g.must(AddLearner, "d")
	refuses(Promote, "d", "has not caught up")
	g.must(Remove, "d")
	refuses(AddLearner, "d", "has been removed")
	delete(g.nodes, "c")
	refuses(Remove, "a", "no healthy majority, for lack of c")
	refuses(Remove, "b", "no healthy majority, for lack of c")
	g.must(Remove, "c")
	g.must(Remove, "b")
	refuses(Remove, "a", "last voter")
}

func TestRestartedVotersWaitForADeadLearnerOnlyUntilItsEntryIsDeleted(t *testing.T) {
	g := newListGroup(t, "a", "b", "c")
	g.addLearner("d")
	g.nodes["d"].isCut = true
	for _, name := range g.founders {
		g.start(name, g.nodes[name].entries)
	}
	if leader := g.run(20 * time.Second); leader != nil {
		t.Fatal(leader.Self, "leads without a replica that may have become a voter")
	}
	for _, name := range g.founders {
		g.nodes[name].setConfigured(g.founders)
	}
	g.must(Remove, "d")
}

func TestALearnerIsPromotedAfterTheVotersRestart(t *testing.T) {
	g := newListGroup(t, "a", "b", "c")
	g.addLearner("d")
	for _, name := range g.founders {
		g.start(name, g.nodes[name].entries)
		g.leader()
	}
	g.must(Promote, "d")
}

func TestTheOnlyCompleteLogWinsAlthoughTheOthersTakeItForALearners(t *testing.T) {
	g := newListGroup(t, "a", "b", "c")
	g.addLearner("d")
	snapshot := g.nodes["a"].entries
	g.must(Promote, "d")
	committed := g.leader().Position().Applied
	for _, name := range g.founders {
		g.start(name, snapshot)
	}
	g.start("d", g.nodes["d"].entries)
	if !g.leader().store.Holds(committed) {
		t.Error("the leader lacks a committed entry")
	}
}
