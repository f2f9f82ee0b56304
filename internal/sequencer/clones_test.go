package sequencer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestAProcessCountsNoMoreOnceAnotherHasItsName(t *testing.T) {
	knownbug.Expect(t, 1507, func() error {
		c := newCluster(t)
		followers := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r.Serving() })
		cloned, earlier := followers[0], *followers[0]
		cloned.log = slices.Clone(cloned.log)
		c.start(cloned)
		if c.run(time.Second); !cloned.Replica.CaughtUp() {
			t.Fatal("the second process is not trusted")
		}
		*cloned, followers[1].dead = earlier, true
		c.loses = func(e envelope) bool {
			m, isRaft := e.message.(*protocol.Raft)
			return isRaft && e.from == cloned.name && m.Incarnation != cloned.Replica.Incarnation()
		}
		if c.run(2 * time.Second); !slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.Serving() }) {
			return nil
		}
		c.propose()
		if c.run(time.Second); len(c.promisedBlocks()) > 0 {
			return errors.New("the earlier process has made a majority for a promise")
		}
		return nil
	})
}
