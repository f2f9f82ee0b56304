package settlement

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// besideASilentOracle returns a member's witnesses, of which only the sequencer has answered.
func besideASilentOracle() *witnesses {
	topology := &config.Topology{Nodes: []config.Node{{Name: "s1", Role: config.Sequencer}, {Name: "o1", Role: config.Oracle}}}
	w := newWitnesses(topology, func() *genesis.Genesis { return new(genesis.Genesis) }, nil)
	w.hear("s1", 0, nil)
	return w
}

func TestAMembersOwnWaiverHoldsForItsFirstElection(t *testing.T) {
	w, peer, now := besideASilentOracle(), besideASilentOracle(), time.Now()
	w.waivedAtStart = []string{"s1", "o1"}
	w.forget() // A peer has restarted.
	must(t, w.check(now, nil, 10))
	must(t, peer.check(now, map[string]*protocol.DiskReport{"member": {Cleared: w.notAwaited()}}, 10))
	if w.hear("o1", 11, nil); w.check(now, nil, 10) == nil {
		t.Error("a waived oracle that knows a later block is not believed")
	}
	if w.noteElected(); !errors.As(w.check(now, nil, 11), new(errSilent)) {
		t.Error("the waiver holds for a second election")
	}
}

func TestEmptyMembersPassOverNoSilentWitness(t *testing.T) {
	knownbug.Expect(t, 1853, func() error {
		w, now := besideASilentOracle(), time.Now()
		if w.check(now, nil, 0) == nil || w.check(now.Add(time.Hour), nil, 0) == nil {
			return errors.New("the members found a record, although the silent oracle may know one")
		}
		return nil
	})
}
