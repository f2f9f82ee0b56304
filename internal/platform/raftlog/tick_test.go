package raftlog

import (
	"testing"
	"time"
)

func TestRestartedReplicasElectAsSoonAsTheLastIsBack(t *testing.T) {
	for late := time.Second; late < 10*time.Second; late += 700 * time.Millisecond {
		g := newListGroup(t, "a", "b", "c")
		best := g.run(5 * time.Second).entries
		clear(g.nodes)
		g.inFlight = nil
		g.start("a", best)
		g.start("b", best[:len(best)-1])
		g.run(late)
		g.start("c", best[:len(best)-1])
		if leader := g.run(600 * time.Millisecond); leader != g.nodes["a"] {
			t.Errorf("the replica with the best log does not lead soon after one that starts %v later", late)
		}
	}
}
