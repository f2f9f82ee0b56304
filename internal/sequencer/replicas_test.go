package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

func TestPermitsFollowTheListOfSequencers(t *testing.T) {
	c := newCluster(t)
	leader, removed := c.leader(), c.follower().Replica.Self
	if err := leader.Replica.ChangeList(raftlog.Change{Kind: raftlog.Remove, Name: removed}); err != nil {
		t.Fatal(err)
	}
	c.run(100 * time.Millisecond)
	p := leader.leadership.permits
	for _, name := range leader.Replica.Voters() {
		p.earlier[name] = 0
	}
	if bound, known := p.permittedEarlier(); !known || bound == 0 || bound != leader.Replica.List().Since.Index {
		t.Errorf("a leader with an earlier list is taken to have decided nothing after entry %d", bound)
	}
	const far = 1 << 20
	for _, name := range []string{leader.Replica.Self, removed} {
		p.keep(name, &protocol.Permit{Term: p.term, Index: far})
	}
	if p.cover(far) {
		t.Error("the permit of a removed sequencer counts")
	}
}
