package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

func TestPermitsFollowTheListOfSequencers(t *testing.T) {
	c := newCluster(t)
	leader, removed := c.leader(), c.follower()
	request := raftlog.ListRequest{Change: &raftlog.Change{Kind: raftlog.Remove, Name: removed.name}}
	if refusal := request.Handle(leader.Replica).Refusal; refusal != "" {
		t.Fatal(refusal)
	}
	c.run(100 * time.Millisecond)
	p := leader.leadership.permits
	for _, name := range leader.Replica.List().Voters {
		p.earlier[name] = 0
	}
	if bound, known := p.permittedEarlier(); !known || bound == 0 || bound != leader.Replica.List().Since.Index {
		t.Errorf("a leader with an earlier list is taken to have decided nothing after entry %d", bound)
	}
	const far = 1 << 20
	for _, r := range []*replica{leader, removed} {
		p.keep(r.name, &protocol.Permit{Term: p.term, Index: far, Incarnation: r.Replica.Trust().Incarnation})
	}
	if p.cover(far) {
		t.Error("the permit of a removed sequencer counts")
	}
}
