package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
)

func TestPermitsFollowTheListOfSequencers(t *testing.T) {
	c := newCluster(t)
	leader, removed := c.leader(), c.follower()
	request := raftlog.ListRequest{Change: &raftlog.Change{Kind: raftlog.Remove, Name: removed.name}}
	if refusal := request.Handle(leader.Replica).Refusal; refusal != "" {
		t.Fatal(refusal)
	}
	c.run(100 * time.Millisecond)
	p, term := order.NewPermits(leader.Replica, leader.permitGiver, leader, leader.otherSequencers), leader.Replica.Term()
	for _, r := range c.replicas {
		p.Keep(r.name, &protocol.Permit{Term: term, Incarnation: r.Replica.Trust().Incarnation})
	}
	if bound, known := p.PermittedEarlier(); !known || bound == 0 || bound != leader.Replica.List().Since.Index {
		t.Errorf("a leader with an earlier list is taken to have decided nothing after entry %d", bound)
	}
	const far = 1 << 20
	for _, r := range []*replica{leader, removed} {
		p.Keep(r.name, &protocol.Permit{Term: term, Index: far, Incarnation: r.Replica.Trust().Incarnation})
	}
	if p.Cover(far) {
		t.Error("the permit of a removed sequencer counts")
	}
}
