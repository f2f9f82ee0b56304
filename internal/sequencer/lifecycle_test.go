package sequencer

import (
	"slices"
	"testing"
)

func TestAHandOverAndARestartPassThroughTheNamedStates(t *testing.T) {
	c := newCluster(t)
	seen := map[*replica][]State{}
	watch := func() {
		for range recoveryTime / clusterStep {
			for _, r := range c.replicas {
				seen[r] = slices.Compact(append(seen[r], r.State()))
			}
			c.step()
		}
	}
	first := c.leader()
	watch()
	c.propose()
	first.PrepareToStop()
	watch()
	c.start(first)
	watch()

	if want := []State{Serving, Draining, Stopping, CatchingUp, Following}; !slices.Equal(seen[first], want) {
		t.Errorf("the first leader was %q, want %q", seen[first], want)
	}
	if want := []State{Following, TakingOver, Serving}; !slices.Equal(seen[c.leader()], want) {
		t.Errorf("its successor was %q, want %q", seen[c.leader()], want)
	}
}
