package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestBadChainsKeepRestartedSequencersDownOnlyIfAnAnchorIsLackingOrTwoAgree(t *testing.T) {
	for _, test := range []struct {
		silent, lying []string
		anchors       int
		serves        bool
	}{
		{silent: []string{"quay", "tallis"}, anchors: 3, serves: true},
		{lying: []string{"quay"}, anchors: 3, serves: true},
		{lying: []string{"quay"}, silent: []string{"tallis"}, anchors: 3, serves: true},
		{lying: []string{"quay", "tallis"}, anchors: 3},
		{lying: []string{"quay"}, anchors: 2},
		{silent: []string{"quay"}, anchors: 2},
	} {
		c := newCluster(t)
		c.propose()
		c.run(100 * time.Millisecond)
		last := c.leader().witnesses.anchor
		for i, r := range c.replicas {
			c.start(r)
			if i < test.anchors {
				r.witnesses.resumeAnchor(last)
			}
		}
		c.inFlight = nil
		c.loses = func(e envelope) bool {
			if answer, isAnswer := e.message.(*protocol.HighestSequence); isAnswer && slices.Contains(test.lying, e.from) {
				answer.Sequence = last.Sequence + 1
				answer.Basis = protocol.Basis{Term: last.Basis.Term, Index: last.Basis.Index + 1000}
			}
			return slices.Contains(test.silent, e.to)
		}
		c.run(silentChainWait + 700*time.Millisecond)
		if !test.serves {
			c.run(2 * time.Second)
		}
		if serves := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.Serving() }); serves != test.serves {
			t.Fatalf("%+v: a replica serves: %t", test, serves)
		}
		if !test.serves {
			continue
		}
		c.frames = 0
		c.proposeOn(1, 0)
		c.run(100 * time.Millisecond)
		if next := c.leader().keeper.book.NextSequence; next != last.Sequence+2 {
			t.Errorf("%+v: a healthy chain got no promise", test)
		}
	}
}
